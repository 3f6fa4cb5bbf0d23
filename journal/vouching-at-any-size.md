# A write whose cost does not grow

**Problem.** Before a write was stored, one holder of each of its ranges vouched for its replica ([loss-307](bugs/loss-307-a-write-before-a-loss-is-noticed.md)). A batch of random keys touches
hundreds of nodes. On [498 machines](where-the-time-goes.md) that was 175 of a node's 211 messages a second, and writes took 100 / 320 ms against a p99 of 50. It broke I8, and put every cell on every write's path.

**What must hold.** A write that is sent after all of its range's disks were lost must not be acknowledged and then go when the range is given up, however soon after the loss it came.

## Options

A design can refuse such a write, or keep it. To refuse it, word from a holder of each range must have been sent after the write arrived. No lease can stand in, since a disk does not wait for one to end.

| design | messages | verdict |
|---|---|---|
| ask for each write | about 1,350 a batch on 8,000 nodes | the old way |
| a bare lease | none | reopens loss-307 |
| roll calls: every 20 ms one tree of questions, which all commits share | 33 a second for a plain node | **not built.** An earlier version of this page advised it. But it starts when the commit arrives, so it is in series with storing, and three levels of fan-out at 0.32 ms a message come to about 40 ms. That is arithmetic. Every write would also still wait for the slowest of 2,700 nodes |
| empty the keys as of the last epoch that a holder reported, and let new replicas catch up from there | none | **unsound.** A disk has more than its node last reported. If it turns up again, its epoch is above the emptying, so it passes for a new replica and disagrees with the others |
| **empty the keys as before, and commit the later writes again** | none | built. Replicas, trimming and delivery are unchanged |

## How it works

Puts and deletes that would need over three holders ask none, and the log marks their chunk. A holder that has lost its disk can sync nothing more, so the trim either waits or parks the range, and the chunk stays.
[Giving up](../docs/internals/store.md#lost-ranges) replays the marked writes, and commits the records with the emptying. Narrow writes, updates, loads and clusters of up to nine nodes ask as before, so no test of loss-307 changed.

| question | answer, and why |
|---|---|
| why the next epoch? | A replica's epoch alone says which side of an emptying it is on, so new ones must start empty at it. The one snapshot between is refused, or it would lack acknowledged writes |
| a write that commits meanwhile | The log refuses the give-up if one came after it was planned, and refuses a write that comes later in its epoch |
| commit the slices again, or their result? | The result. A put and its delete, stored anew after a purge, would put the erased record back on disks |
| which writes? | All from the first marked one, since a narrow delete may follow a wide put. Nobody knows when the loss was, so some from before it are kept too |
| a load that was lost with the range | It may have replaced or deleted kept records, so they are dropped if they committed before it was staged. Its commit's epoch would be too late: the load may be vouched for, the disks lost, and a write get in ahead of its commit. My first bound, the epoch that the stager had seen, was too early, as its view lags |
| a chunk that is lost too | It is skipped, once each holder has said so or is named with `--gone`. Its keys may then have an earlier value |

## Figures

`simulate_scale NODES writes writes both --batches NODES/2 --batch-bytes 32000 --patience 2`, on one-core nodes at 0.32 ms a message, one seed. Writes are p50 / p99 in ms from when they were due.
The stock batch has only 64 records, which understates the old cost. "After" also has the [shorter feed](nothing-grows-on-a-loop.md).

| | 500 before | after | 1,000 before | after |
|---|--:|--:|--:|--:|
| the first 3 s, with no connection yet | 523 / 826 | 37 / 253 | 1,873 / 2,940 | 93 / 557 |
| the next 3 s | 48 / 138 | 34 / 54 | 270 / 721 | 52 / 128 |
| a plain node's messages a second then | 82 | 15 | 86 | 14 |
| its peers | 50 | 3 | 72 | 3 |
| with ten jobs a second | 45 / 122 | 31 / 88 | 101 / 455 | 48 / 133 |

With 250 cells of four nodes, messages at a tenth of the cost and 500 records a batch, writes take 27 / 45 ms, with or without jobs. That stands in for 8,000 nodes.
Jobs on 500 nodes went from 134 to 199 ms in the median. Vouching had opened the connections that they use, which I take for the cause, but I did not run a longer phase.

## The rest of a batch's path

On 32 processes at 20 batches a second, a batch's messages went from 92 to 60. Of those, 31 are pulls and their answers, which are paced by time and so cost less for each batch at a higher rate. 13 are the log's, 5 store the chunk,
and 8 are the feed and relays' reports. **Processor time showed no gain that could be told from noise:** 63 and 37 ms a batch before, and 52 and 34 after, on a busy machine. The floor is about 3.
A profile had 58% in the kernel, much of it in the `stat` calls with which every node watches the standard library, writes or none. No function of the write path had over 1.1%, apart from copying and allocating at 7%.
On one-core nodes the next gain is the leader's: four of its nine messages for an entry only tell followers of the commit, which the next entry would do.

**Tests.** `tests/ingest/kept_writes_test.cpp`; its test under load passed 400 seeds. Half of the simulator's scenarios now ask no holder for any put, and those that give up ranges keep their writes.
On 24 processes, 13 were killed and wiped under a writer. It had 49 more batches acknowledged, two ranges were given up in 0.5 s, and every record of the 49 was there.
An independent tester (a model) lost 6 or 7 of 12 disks 19 times, under puts, deletes, updates and loads and with a kill or pause during the give-up. All 98,000 keys that were last written after a loss were exact.

**What is left.** Updates still cost what every write did. They could go unvouched at the price of a weaker promise, since the update of a lost record is lost with it.

## The rules as of 0.6

Heartbeats show a loss only seconds later. So before step 1, and before a load commits, `ReplicaCheck` has one holder of each range **vouch** that it has a whole replica,
which has caught up since its start and waits for no missing chunk. Where that takes over `direct_nodes` holders, one node of each cell asks them.

In a cluster with relays, puts and deletes that would need over three holders go **unvouched**, as long as the leader's word on the nodes is recent. The log marks their chunks, and giving up a range
keeps them. So such a write involves its own node, two more holders of its chunk and the log, whatever the cluster's size. Updates always ask, since one cannot be kept without its record.

When no live holder reports a whole copy of a range, the leader's `LossFinder` asks the holders what they lack, and asks the holders of any chunk that
their replicas wait for. It sends the ranges that have no copy in reach out with the suspects. `give-up-ranges` asks the same of all a table's holders, and all other nodes for copies and parts.

`GiveUpRanges` adds an **emptying** to the layout: an epoch, and keys that have no records at it. It stays for as long as the table. Holders make
empty replicas as of that epoch. An older replica of those keys stops just short of it, as at a missing chunk, and is then cut out and dropped. So a replica's epoch
alone says which side it is on. Reads of those keys at earlier snapshots are refused.

An unvouched write may have been acknowledged after the loss. No holder has then synced it, so the log still has its chunk, or a parked one. `Salvage` replays the lost keys' writes from the first unvouched one,
and stores the records that they leave in new chunks. It leaves out what was written before a load of the same keys was staged, as that load was vouched for and may have replaced it.
`GiveUpRanges` commits those chunks in the next epoch, which is then the first that can be read. It is refused if it would miss a write.

- The node that gives up a range holds that range's untrimmed writes in memory. It gives up fewer ranges at a time if theirs would take over 1/16 of it.
