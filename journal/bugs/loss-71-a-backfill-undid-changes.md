# loss-71: a back-fill undid deletes and writes

## The problem

`save(mode="append")` into the table that the job read wrote every record as it was at the job's snapshot. A script that deleted key 7 and corrected key 8 while the job ran
found both undone, with no error. The load's fence refused only other loads. Reading the code showed two more ways to the same loss, in `"replace"`: its fence counted from when the
job was opened and not from an older `snapshot=`, and an expiry did not count as a write.

The rule: refuse the save if one of its own keys changed after its snapshot, with no gap between check and commit, and finish under steady writes to other keys.

## Options

The log orders everything but sees only each chunk's key bounds. Replicas see keys, but only after the commit. Only the last option was built; the others were ruled out by reasoning.

| option | why not |
|---|---|
| Check to epoch E, and commit if the table has had no write since | A check takes several round trips, and under ingest a write always comes between. With writes made never to wait, the simulated history below had not ended after 90 s, against 9 s |
| The same, but only for chunks whose bounds overlap | With a key such as (account, time), every chunk spans the table. Kept as a way to spare writers, not relied on |
| Key hashes or filters in the log | It would need the save's keys too: 32 MB for 4 million, on each member |
| Commit "under" later writes, so that they win | A snapshot would show the write without the save that is said to precede it, and storage would need two orders |
| Each intake node clears its chunks with the saving node | A round trip more for every write during the save, and the saver must still stall its answers while its commit is in flight |
| A lock on the table | A dead saver would stop ingest until a timer ended the lock, and then a clock would decide correctness |
| **A hold that writers may break** | Chosen |

## The design

[The store](../../docs/internals/store.md#conflicts) has the steps. The hold is a courtesy; safety comes from the condition on the commit, that the hold has stood since the last checked epoch.

- **New commands wrap the released ones**, whose bytes and meaning stay. The saved state gets format 3, for the holds.
- **A batch is held, not its chunk**, since a chunk mixes tables. The chunk is disowned, so a late copy of the command cannot commit the batch. The price is that a held batch is stored again.
- **Patience counts from when a write is first held.** Counted from its arrival, every write of a saturated cluster would be out of patience already, and the save would starve.
- **Changed keys are read as pages**, to get routing, failover, splits and moves from the scan. Comparing two snapshots' values would miss a record that came and went.
- **Compaction** keeps all deletes above the retention epoch. The job's lease holds that back, but a lease can be lost, so the log checks it in the commit.
- **Expiries** are found by scanning the last checked snapshot. Matching stored versions would refuse a save for a version that had long been replaced. A record that was written just after the
  expiry's own check, and so is spared until the next, still refuses it.
- **Hashes** can only cause a needless refusal: about once in 18,000 saves of 100 million keys beside 10 million changed ones.
- `ConflictCheck` knows a table, a snapshot, keys and a way to commit, and nothing of results. A save that is staged from many nodes needs only another way to gather or compare the hashes.

One mistake was caught by a test written for it: a slow copy of a save saw its own first copy's records as a conflict, and said that nothing was saved. Any failure from the check on now asks the log for the change's outcome.

## Tests

- `tests/jobs/conflicts_test.cpp` has each kind of change, a delete that is long compacted, old snapshots, copies of one save and a hold that nobody ends. Its history has steady writers and loads, splits, moves, crashes,
  lost and repeated messages, and a saver that is paused with a hold. With the commit's condition taken out, it finds 9 undone changes in its 4 seeds.
- `tests/cluster/state_test.cpp` has the commands' conditions, `tests/storage/changed_keys_test.cpp` the pages against a model, and `tests/system/test_backfills.py` real clusters, where three racing back-fills must add up exactly.

## Cost

Two million records of three columns saved into their own table, on three nodes that share four cores of a busy machine. Old and new ran in turn, three times each. The writers send 500 random other keys at a time.

| | before | after |
|---|--:|--:|
| save, no writers | 0.83, 0.89, 0.84 s | 1.09, 1.06, 1.03 s |
| save, three writers | 1.26, 1.13, 1.19 s | 2.13, 1.64, 1.80 s |
| records written a second meanwhile | 107,000, 114,000, 115,000 | 95,000, 106,000, 99,000 |
| median write | 7, 6, 6 ms | 8, 7, 7 ms |
| slowest write | 57, 24, 22 ms | 171, 112, 128 ms |

The check was not profiled. It hashes and sorts the keys on one thread. Other saves are not checked, and an ordinary write's command grows by a few bytes.
