# A slow holder was recalled late

Found by the developers (models): `Scheduling.ANodeThatFallsBehindGivesItsSharesBackUnstarted` missed its bound of 1.5 times an even round on 3 seeds of 300.

**Cause.** A holder was late at 1.35 times the middle answer, and that time is mostly spent in queues. So all the others had often been idle for 50 ms, and the slow node had just started one more piece.

**Fix.** The only holder that is left is late at 1.05 times the last answer, plus the same 15 ms. The test now also runs those three seeds.

| over 300 seeds | median | worst |
|---|--:|--:|
| before | 1.30 | 1.55 |
| a second recall, for work that has moved to the slow node | 1.35 | 1.61 |
| the same, forgetting who was late | 1.43 | 1.81 |
| recalled work keeps its place, whatever the round has had on that node | 1.32 | 1.55 |
| **the last holder is late sooner** | 1.24 | 1.47 |

Later changes moved those seeds, and that test passed without the fix. `TheLastHolderIsRecalledSoonAfterTheOthersHaveAnswered` times the recall itself: 645 ms or less, against 691.

**Cost.** None seen: even rounds take 151 ms before and after, and nothing is done twice. It was measured only in the simulator.
