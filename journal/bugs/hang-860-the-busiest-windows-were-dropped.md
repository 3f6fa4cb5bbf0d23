# hang-860: The busiest windows of a table were dropped

Found by an independent tester (a model).

**How it showed.** 300,000 bisections in a second table of 200,000 records took over 3,000 rounds. Release 0.4 took 11 passes.

**Cause.** The fix of promise-781 dropped any window after 1,001 reads, even of one item.

**Fix.** A window that is fetched again is dropped only once each of its items has been read, as in a sweep.

**Test.** `test_the_busiest_windows_are_kept` in `tests/system/test_repeated_reads.py`.

**Cost.** More windows are kept, within the share of promise-832. It was not timed.

**Later.** A second tester (a model) found that every sweep by index still dropped each window: 100 sweeps over a second table of 200,000 records timed out at 30 s, where 0.4 took 3.8 s.
A second table's window that an index fetches again is now never spent. So two sweeps may fill the share of promise-832, where 0.4 built the table. The job now takes 10.1 s, in one run. The test is `test_repeated_sweeps_by_index_keep_their_windows`.
