# Giving up a range hid a delete from a back-fill

Found by an independent tester (a model), by reading the fixes of [loss-71](loss-71-a-backfill-undid-changes.md) and [loss-72](loss-72-a-range-with-no-copy-left.md) side by side. It was in no release, and the fix of loss-72 now has the check.

**How it showed.** A job read a table, a key was deleted, and the key's range was lost and given up. The job's save then committed, with that key.

**Cause.** The check for conflicts takes for granted that replicas keep every version above the retention epoch. An emptying makes replicas that have none.
It ended the save's hold, but the next check found no change.

| option | verdict |
|---|---|
| refuse only if one of the save's own keys was emptied | the check keeps hashes, which say nothing of an interval. It would need the keys, for a rare event |
| refuse on any emptying of the table | needlessly stops saves of other ranges |
| **refuse if a later emptying meets the interval of the save's keys** | chosen. An emptying after the last check ends the hold, so there is no gap |

The other things that drop versions were read against the same rule. Merges go by the retention epoch, which the commit checks, and expiries have their own check.

**Test.** `Conflicts.GivingUpKeysRefusesOnlyASaveThatReachesThem`, which failed without the check. **Cost.** A look at a list that is nearly always empty, in each round of the check.

## What did not break

On real local clusters of three to five nodes, three savers counted up records of one table while eight writers wrote, deleted and loaded keys among theirs, and ranges split.
Nodes were killed, paused, emptied and put on old disks, and all were started with segments missing that came back later. No change was undone, and every count was right.

A test of the fence for a save's first attempt had come to pass for another reason: its old `snapshot=` now refuses the save by itself. It now also runs without one, and from another table.

The same runs showed hang-72, which is open and is in release 0.3 too. The commit of an abandoned load gets `Unavailable`, which the client cannot tell from a passing one, so it tries again until its timeout.
A fix needs a mark on the reply that says so, since programs rely on the code.
