# hang-917: Each sweep by short slices fetched every window again

Found by an independent tester (a model).

**How it showed.** 100 epochs of batches of 256, over a second table of 60,000 records, timed out at 15 s. So does release 0.4. CPython takes 3.6 s.

**Cause.** Since [promise-887](promise-887-a-few-slices-built-the-table.md), slices never build the table, and only windows that an index fetched again were kept (`frontend/hooks/positions.cpp`).

**Fix.** A second table's window that a slice fetches again is kept too, until the job has used half of its memory. A single sweep still keeps none. The job now takes 2.2 s, in one run.

**Tests.** `test_repeated_sweeps_by_slice_keep_their_windows` in `tests/system/test_repeated_reads.py` took 563 rounds before. The next test there sweeps twice over a table that does not fit, and passed before too.

**Cost.** Two sweeps may keep up to half of the job's memory, as [promise-832](promise-832-kept-records-are-not-given-back.md) describes. Windows beyond that, and those of the job's own table, still take a pass in each sweep.
