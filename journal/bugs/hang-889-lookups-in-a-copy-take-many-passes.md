# hang-889: Lookups in each new copy of a table take many passes

Found by an independent tester (a model).

**How it showed.** A helper did `rows = list(rows)` and then bisected. 200 calls on a second table of 200,000 records timed out at 15 s, after over 3,000 rounds. So does release 0.4. CPython takes 0.7 s.

**Cause.** Each copy is a new view, with no windows, fences or count of passes (`frontend/hooks/positions.cpp`).

**Fix.** Open, and none was written. One view cannot serve all copies, as the job may change one of them. They could share their source's windows, but a table of up to 160,000 records would then be built anew for each copy.

**Test.** `test_lookups_in_copies_of_a_table_do_not_take_many_passes_each` in `tests/system/test_repeated_reads.py` is an expected failure.

**Alike.** The tester also saw jobs time out, on 0.4 too, that take thousands of slices of 1,002 to 20,000 records, or call `sample` or `choices` as often. Each takes a pass. These have no test.
