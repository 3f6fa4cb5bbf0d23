# hang-520: A round waited for an owner that the job had already replaced

**Found by** an independent tester (a model), who [restored](../weakened-tests.md) five cases of `CostsAJobOfHalfAMinuteUnderHalfOfItsTime`.

**How it showed.** With a node cut off every 8 to 12 s, a job of 33 s took 1.53 times as long. The bound is 1.5. After its last cut, of 1.5 s, it stood still for 6 s.

**Cause.** The job gave a silent owner's shards to others within 0.6 s. But the round's head knows only the owners that its order names, and went on waiting: until the cluster suspected the node, after 3 s, or, if it was back by then, until the lost order was sent again.

**Fix.** Once an owner has stayed silent for a further `silence_limit`, the head of a job that is no longer young ends with the others' answers. The missing keys then go to their new owners.

| times the usual time, over 8 seeds | before | after |
|---|--:|--:|
| pauses, one cell | 1.20 to 1.30 | 1.14 to 1.26 |
| pauses, cells of 4 | 1.27 to 1.41 | 1.20 to 1.29 |
| cuts, one cell | 1.22 to 1.53 | 1.17 to 1.37 |
| cuts, cells of 4 | 1.34 to 1.71 | 1.22 to 1.41 |

Restarts and stops are unchanged.

**What failed.** Giving up only an owner that had been recalled and was still silent left up to 1.69, as a node that is back has still lost its order. Asking sooner whether an order is lost added nothing to the fix, and was dropped.

**Test.** The case with cuts and one cell fails without the fix.

**Cost.** An owner that was only paused for about a second loses what it had done since its last answer.
