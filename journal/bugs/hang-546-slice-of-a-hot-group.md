# hang-546: A slice of a hot group ended the job

**Found by** an independent tester (a model).

**How it showed.** `for t in rows[10:]` on a key of 2 million records got `LimitExceeded` in most runs.

**Cause.** The end of a hot group left every subscript to the stand-in, which brings a slice to the driver.

**Fix.** The slice is made in the cluster, and stays there. Giving up the split instead failed: the group did not fit one piece either.

**Test.** `test_a_long_slice_of_a_hot_group_stays_out_of_the_driver` in `tests/differential/test_growing_keys.py`.

**Cost.** None is expected. It was not timed.
