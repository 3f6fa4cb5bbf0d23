# hang-544: A loop over the records of two tables did not end

**Found by** an independent tester (a model).

**How it showed.** `sum(r.usd for r in list(txns) + list(refunds))` on 80,000 records had not ended after 70 s.

**Cause.** The pass that appended the second list touched no record of the first table, so it kept only their keys. But it writes the rows that the list had again. Later pieces stopped at each such record, and the driver fetched its columns one record at a time, each time looking through all that it had made.

**Fix.** A pass that may leave a held collection of records keeps their columns. The tester guessed at the fetch; a backtrace showed that the columns were missing.

**Test.** `test_records_keep_their_columns_in_a_list_that_grows` in `tests/system/test_second_tables.py`.

**Cost.** Such a pass carries the columns that the job names. It was not timed.
