# hang-463: A skip accepted gaps only for a while

**Found by** an independent tester (a model).

**How it showed.** After `stream skip`, a backlog that took longer to read than `delete.retention.ms` stopped again.

**Cause.** The skip only set the time at which the partition had caught up.

**Fix.** It also records the partition's end, and no gap before that stops it. That costs nothing.

**Test.** `test_one_skip_accepts_all_the_gaps_so_far`. Its gaps were markers, which no longer stop a partition, so they are now missing records at the same offsets.
