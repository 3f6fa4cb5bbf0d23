# hang-609: Arrow's threads crashed or hung a job

**Found by** an independent tester (a model).

**How it showed.** `Table.to_pandas()` crashed the driver. `group_by`, `join` and `filter` hung until the timeout.

**Cause.** Arrow hands work to its pool even if that has one thread, and the sandbox allows none.

**Fix.** Those run with `use_threads=False`. A runner refuses the job if Arrow starts a thread for anything else. The built-in Python has no such guard, as its program is also the node.

**Test.** `what Arrow would do in its threads` in `tests/client/package_jobs.txt`, and `test_a_thread_of_arrow_is_refused`. With the fix undone, the jobs of both hang.

**Cost.** None.
