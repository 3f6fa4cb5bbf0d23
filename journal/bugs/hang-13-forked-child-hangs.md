# A forked child hung in its first job

Found by an independent tester (a model). A process that was forked while another thread packed a job inherited the lock around packing, held by a thread that it did not have.

The child now gets a new lock. A `cached_property`, which has a lock of its own in Python 3.11, became a plain cache. Taking the lock before the fork was considered, but could deadlock with
`logging`, which takes its own then.

Test: `tests/client/test_modules.py`, which forks while a thread is held inside packing. It costs nothing.
