# promise-887: A few short slices built the whole table

Found by an independent tester (a model). It came with the fix of [hang-862](hang-862-a-pass-for-each-short-slice.md).

**How it showed.** Ten slices of three records, from 60,000 records of 5 KB, got `LimitExceeded`. Release 0.4 answered.

**Cause.** A slice was read as its indexes are, and the ninth window of indexes builds a table of up to 160,000 records.

**Fix.** The first eight short slices fetch only their own records. Later ones take windows between fences, and never build the table. Once the job has used its share of memory, a new window replaces an old one, if there are two.

**Test.** `test_short_slices_do_not_keep_a_table_that_does_not_fit` in `tests/system/test_repeated_reads.py`.

**Cost.** Slices all over a table of up to 160,000 records take a pass for each window, where it was built. That was not timed. From the ninth slice on, [promise-832](promise-832-kept-records-are-not-given-back.md) still applies.
