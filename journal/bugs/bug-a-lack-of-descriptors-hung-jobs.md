# A lack of descriptors hung jobs for good

A lead of an independent tester (a model), who saw two jobs hang after such a shortage.

**How it showed.** Four clients ran jobs while `prlimit` cut one or more nodes' descriptors for 0.1 to 3 s at a time. On one node and on three, jobs that sort soon waited for ever. Others did not.

**Cause.** A step of an exchange keeps its outcome, so that a call can be repeated. A sort that could not make an image in memory kept `kOverloaded`, which callers take for a full queue and retry without end.

Reading found a second way. If the library's files were touched during a shortage, the node read none of them, and kept that as their edition. It then shared no job with other nodes.

**Fix.** A step that fails with an error that callers retry has lost the job's state, and the job starts again. The library's files are read again until there is no shortage.
After that, 113 shortages under 2,900 jobs hung none, and no answer was wrong.

**Looked at and left.**

- Annexes forget a failure, and nothing else keeps one.
- A job that cannot get a driver during a shortage fails at once, with the error for a process that was killed. The node's log now has the cause.
- A process whose `/proc` file cannot be opened at its birth counts as using no memory. That was only read, and never seen.

**Tests.** `test_a_sort_that_lacked_a_descriptor_starts_again` and `test_files_that_are_touched_while_descriptors_are_short`. Both fail without the fix. **Cost.** None.
