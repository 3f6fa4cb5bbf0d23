# hang-861: Each inner loop over a short second table took a pass

Found by an independent tester (a model).

**How it showed.** A loop over 8 rates for each of 300,000 records timed out, as in 0.4.

**Cause.** Every loop opened a stream.

**Fix.** A second table of up to 20,000 records is built at its 32nd loop. That was too soon: see [hang-886](hang-886-a-sweep-over-a-short-table-ran-in-the-driver.md).

**Test.** `test_loops_over_a_short_second_table_take_no_pass_each` in `tests/system/test_repeated_reads.py`.

**Cost.** Later loops over it run in the driver. It was not timed.
