# hang-663: A killed load makes its own rerun fail

Found by an independent tester (a model). On a node of 256 MiB, a load of 110,000 unsorted long keys into 961 ranges fits. If its client is killed before the commit, the rerun gets `LimitExceeded`. 0.4 takes it.

**Cause.** The fix of [hang-551](hang-551-open-loads-swelled-the-log.md) counts idle open loads, and nothing hurries their end as a purge does.

**Open.** No fix was tried. To abandon every idle load that is large would end slow ones that work today, so the leader must first learn that another was refused.

**Test.** `test_an_idle_load_gives_its_room_to_its_rerun`, an expected failure.
