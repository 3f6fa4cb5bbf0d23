# Simulating the whole store

## The model

Clients cannot see the order of batches within an epoch, nor the epoch of a batch whose reply was lost.
Reading those from the log would make the check trust the thing it checks. Instead every put has a
value of its own. Writers that touch shared keys retry until they learn their epoch, the first reading
settles ties, and writers that give up use only fresh keys, so each reading shows them present or absent.

Requests are handed to a node as a connection would, not sent by RPC: the simulator duplicates
messages, and a duplicate of a refused write would have looked like a bug in the store.

## What it found

No run has shown a wrong answer or a lost write in the product. It found:

| finding | how it showed |
|---|---|
| back-to-back moves stopped trimming for good (trimming.md) | a load's parts were never dropped |
| a replica rebuilt from a corrupt part of a load was damaged again, for ever, and stopped all writes | 2 seeds in 8,000 |
| a node kept reading the feed from a former log member, which named chunks that had been trimmed, and never caught up | 1 seed in the first 12,500 of a long run |
| compaction's inputs stayed on an idle node's disk, as only a save removes files | files that no replica used |
| a part whose staging failed halfway was never dropped | 6 seeds in 60 |
| a third holder that heard of a commit before it had the chunk kept it as an orphan | chunks left over |

A directed test of messages per write found one more. Every node is its own relay for a moment when it
joins, and relays went on following the log for 5.5 s after their last pull, so just after a start the
leader answered all 144 nodes for each write.

## Its own mistakes

- The first "wrong answers" were the harness's. It took any error with the word "abandoned" to mean that
  a load had written nothing, and a dying node's error has that word too.
- It wanted every log member alive at the end, though a destroyed one stays a member when there is no spare.
- It moved the log past every expiry once and then wanted no orphans. About 1 seed in 1,000 failed. In
  the four that I traced, the chunk was simply younger than its expiry: made by a failed trim, or by a
  late restart, or missed by a node that reloaded its layout. It now makes three such turns; a chunk that
  is never dropped still fails it.

## Planted bugs

`tools/plant_bugs.py`. The first seed that fails, out of those from 0:

| bug | first faults | with timed faults | caught as |
|---|---|---|---|
| acknowledge before the sync | 378 | 18 | writes and reads never recover |
| accept a duplicate result | 55 | 296 | a job's records out of order |
| trust the catalog: a holder serves what it has | 1 | 1 | a missing record |
| trim early: report memory as synced | 12 | 17 | a range never gets its copies back |
| vote on an old disk | no verdict | 16 | a node halts: the log has lost history |
| serve a stale snapshot | not run | 1 | a snapshot below an acknowledgement |
| apply a retry twice | not run | 2 | an old value comes back |
| say "refused" of a write in doubt | not run | 8 | a refused record shows |
| trust the relay's keys | not run | 40 | a deleted record shows |

The first round showed that uniformly random faults rarely hit the windows that matter. An early
acknowledgement needs two holders to die within a sync, and the log's own sync usually outlasts theirs.
An old disk's vote needs a lagging member and no leader, all at once; that run never gave a verdict, as
the planted bug set off a storm of log messages that looked like a hang. I added slow disks, crashes
timed to an acknowledgement, a voter rolled back behind a partition, and a limit on messages.

Two of the bugs lose data and show as a stall, not as a wrong answer, because a replica that cannot get
an epoch refuses to go past it.

## Long runs

On 6 cores of a busy machine, at 0.11 to 0.2 s of CPU a seed. No one commit has had 100,000 seeds.

| commit | seeds | failures |
|---|---|---|
| 14bd3c8 | about 29,000 | none |
| 14d2e7d | 22,500 | one: the former member's feed, above |
| 6e7ac57, with that fixed | 38,000 | none |

The last run checked 2,999,308 acknowledgements and 1,117,602 answers, through 24,915 lost or
rolled-back disks, 197,258 splits, 799,948 moves and 4,333 duplicate results. 150 seeds also ran
clean under ASan and UBSan, at 2 s each.

## Checks that were looked at again

- **The log's recovery.** Excusing a destroyed member only when there is no spare is right, and otherwise
  as strict as the check that it replaced. Both had gaps: neither counted the seats, so a log that had shrunk
  to one sound voter would pass; a destroyed learner was excused; and a node whose drain never committed was
  not counted as a spare. All three are closed. My first version wanted five seats of any five nodes,
  and failed 4 seeds of 4,000 in which one of the five was destroyed; the log rightly gives a dead node no seat.
- **The 10,000-chunk test** once had to finish ten jobs in 120 s. That measures the machine. It still needs
  ten exact jobs, a split, a merge and a move within 120 s, and each job now has a limit of its own. Left as it is.
- **`least_piece_time` in the workload test.** With the default, 200,000 records are not worth five nodes,
  so the old form asked the planner to choose badly. The setting is scaled with the table, and the
  assertion is unchanged. Left as it is; only the benchmark shows the default using every node.

## The rules as of 0.6

| file in `world/` | its job |
|---|---|
| `scenario` | draws the cluster's size, cells of 3, 4 or 32, ranges from 1.5 KB, tiny caches and timers, and which faults occur. A fifth of the seeds get 8 to 10 nodes with relays and sponsors |
| `clients` | writers that retry, one that does not, a bulk loader, jobs, scans, reads of single replicas, other tables coming and going, a new column, and expiries. In the last 100 seeds of each 500, also counts, heads, samples and the record on an exception |
| `curators` | in seeds 500 to 999 of each thousand: two clients that race on another table with updates, deletes by prefix, expiries, tags and purges. From seed 900 on they give up ranges in place of tagging. `curated_model` checks what is read of it, and what is left on purged disks |
| `streamers` | in seeds 700 to 799 of each thousand: readers that race for a stream's offsets while its settings change, and drafts that are published or discarded |
| `nemesis` | the faults below, for 5 to 15 s |
| `model` | checks all that clients sent and got. It knows nothing of the implementation |
| `run` | ends the faults, and checks recovery |

| faults | kinds |
|---|---|
| processes | kill, crash that loses or tears unsynced data, pause, a starved event loop, reboot, power cut, most nodes crashing just after an acknowledgement |
| network | partitions, one-way cuts, a node's link with a long delay or a low rate; dropped, duplicated, delayed and reordered messages |
| disks | slow, full, failed writes, syncs and reads; emptied, rolled back to any earlier moment from the founding on, bits flipped; a voter rolled back beside lagging ones; every node starting on absent or unreadable segments just after a load and a split |
| minorities | a failure domain crashed or cut off, or a disk that takes 2 s for everything, until the trim has left it behind |
| clocks | jumps of up to 20 s |
| layout | nodes added, drained and destroyed; splits at random keys; moves to any node, committed late |
