# With pandas 1, a Timestamp equalled no date

The comparison of the [stand-ins](wrong-13-the-job-gets-other-values.md) with the real classes found it, when CI first ran it with Debian's pandas 1.5. That version compares a Timestamp with a
`date` by its day, so `t.ts.date() == start` is true at home. In the job `start` was a `datetime`, and it was false.

With pandas 1, a job that tests a Timestamp for equality or membership now gets the stand-ins, which compare as that version does. Such a loop is sequential. `<` and its kin keep the plain value, so that
the usual `t.ts >= start` stays parallel; against a `date` they then raise `TypeError`, as pandas 2 does. Comparing a NumPy bool with a time, which gives an array in pandas 1, is refused.

`test_a_timestamp_equals_a_date_as_in_the_clients_pandas` in `tests/client/test_foreign_values.py` shows it.
