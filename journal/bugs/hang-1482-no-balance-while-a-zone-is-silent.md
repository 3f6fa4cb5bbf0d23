# hang-1482: Nothing is balanced while a zone is silent

Found by an independent tester (a model).

**How it showed.** Of 24 nodes in three zones, one zone was killed. A table of one range then grew to 24 MB, with `range_bytes` at 512K.

| | its ranges on each live node, 70 s later |
|---|---|
| no outage | 7 to 12, as after 14 s |
| the outage | all 73 on two nodes, and none on the other 14 |
| the outage, and the default `range_bytes` | all 6 on two nodes |
| the outage, and `replace_zone_after` at 5 s | 9 to 17, as after 14 s |

So for up to an hour two nodes take all of such a table's writes, jobs and bytes, and the loss of either takes the majority of all its ranges.

**Cause.** With three zones every range has a holder in the silent one, which now [keeps its place](../leaving-behind.md#a-zone). `Draft::is_free` lets a range move only if all its copies are whole.

**Fix.** Ranges that give a live node over 1.5 times its share of their table do not wait for the zone. They get a third copy in the other two, and then move as usual. Tables that were even stay where they are.
Moving only the two live copies would save that third one, but every step of planning takes a range's holders for one of a pool's fixed sets.

**Test.** `Domains.OnlyATableThatOutgrowsItsNodesMovesWhileAZoneIsAwaited`.

**Cost.** Those ranges each move one copy back when the zone returns.
