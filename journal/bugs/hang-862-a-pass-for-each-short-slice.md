# hang-862: Each short slice took a pass

Found by an independent tester (a model).

**How it showed.** A rolling `rows[i - 3:i]` timed out.

**Cause.** Slices did not use the windows that indexes do.

**Fix.** A slice that spans no more than a window is read by its indexes.

**Test.** `test_short_slices_take_no_pass_each` in `tests/system/test_repeated_reads.py`.

**Cost.** Such slices now keep windows, or build a table of up to 160,000 records, as indexes do, so promise-832 applies to them. It was not timed. They no longer build it: see [promise-887](promise-887-a-few-slices-built-the-table.md).
