# hang-663: A killed load makes its own rerun fail

Found by an independent tester (a model). On a node of 256 MiB, a load of 110,000 unsorted long keys into 961 ranges fits. If its client is killed before the commit, the rerun gets `LimitExceeded`. 0.4 takes it.

**Cause.** The fix of [hang-551](hang-551-open-loads-swelled-the-log.md) counts idle open loads, and nothing hurries their end as a purge does.

**Fix.** A page asks the leader for room, before it is stored if it has many parts, and waits if the end of other loads would make some. The leader abandons as few as it takes, of those that have been idle for 30 s.
Only loads of the same user or table give way, or any to an administrator's. To abandon every large idle load would end slow ones that work today, and to let a stranger's page do it would let one user harm another.

**Cost.** A rerun waits up to 45 s: one of 230,000 keys took 43 s in all. A live load that pauses for that long can be abandoned for another that needs its room. A page of about 200 parts or more makes one more call.
A stranger's load gets only its share of what a killed one leaves, until `load_timeout`.

**Tests.** `test_an_idle_load_gives_its_room_to_its_rerun`, and `test_room_for_loads.py`.
