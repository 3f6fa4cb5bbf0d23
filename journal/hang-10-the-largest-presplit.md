# The largest presplit stopped every other table

Found by an independent tester (a model). It is open in part.

Two tables of 100,000 ranges each, on three nodes, held turns of 0.8 s on a busy machine, and another table's writes and jobs timed out after 10 s.

A flat profile showed no one cause. One with callers did:

| of the event loop's time | cause | fix |
|--:|---|---|
| 54% | each heartbeat searched for every range's replicas by key, three times | a replica remembers the range that it makes up |
| 21% | for each 256 new ranges, a node listed all the others, and each split searched all replicas | it cuts only at those in hand, takes the newest first, and pauses between turns |
| 8% | the heartbeat's news looked each range up | one pass over both lists |
| 6% | compaction looked at every replica in one turn | it leaves out empty ones, and yields |
| then 32% | each delivery summed every replica's memory, and searched all for those that lag and for their keys | all three are remembered |

The trim plan was also quadratic in the ranges that a node lacks.

The other table's calls now succeed: the slowest of a run took 3 to 4 s in five runs and 9 s in one, with three nodes on four cores of a machine at two to three times its load. The longest turn was 0.2 to 0.3 s.
With three other clusters on those four cores, some calls still timed out after 10 s, and a node of 1 GiB reached 1.1.
`test_the_largest_presplit_fails_no_other_tables_calls` shows it.

**Left.** A presplit is applied, sent and saved in the manifest in one turn each. Every delivery still moves each replica's epoch on, and every heartbeat visits each. Replicas would have to share one epoch, and the layout be applied in steps.
`test_the_largest_presplit_holds_no_event_loop` is the expected failure. Giving a presplit fewer ranges than it asks for was not done, as it takes back a documented limit.
