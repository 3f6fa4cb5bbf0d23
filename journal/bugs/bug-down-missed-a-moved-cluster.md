# `down` stopped nothing after the cluster's folder was moved

**Found by** an independent tester (a model).

**How it showed.** After a running cluster's folder was renamed, `chunkwise down --dir NEW` exited with 0, and the nodes ran on.

**Cause.** A node was known by the `--dir` on its command line.

**Fix.** It is also known by its address together with the lock on its folder. A copy has no lock, so `down` there still leaves the original alone. `up` on a moved cluster asks for `down` first.

**Test.** `test_down_stops_a_cluster_that_was_moved_but_not_one_that_was_copied`.
