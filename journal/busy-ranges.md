# The holders of a busy account

## The problem

On [320 machines](two-hundred-machines.md) the three holders of the hot account's last range made new deltas at the same moments, for up to 1.7 s each, and were last in an eighth of all rounds.

To see it on one machine: three nodes, each pinned to a core with 3,200 MiB, 3.75 million `payments`, 300 users, 16 in flight of `batch5`'s everyday jobs with small state, and 12,000 records a second for one account.
That is about its share on 1,000 nodes. Other work kept the machine's load average at 40 to 90, so equal runs differ by a tenth or more.

The rate fell from 69 to 39 jobs a second. I had expected only the making of deltas to be at fault, and found three causes:

- **The range was rewritten every few seconds**, as it grew by a tenth. That took 60% of the core for seconds at a time.
- **Each new delta copied all the upper records.** By my count a growing leaf then took five times its rows' size, as it was enlarged and cut in half again and again.
- **That filled the deltas' eighth of memory, so other ranges lost theirs too.** One node refused 344 deltas in 45 s, and its workers spliced layers again after each reset.

## Options

| option | |
|---|---|
| make deltas at a lower priority, or with pauses | reasoned about only. It costs as much, and a job that must wait for one then waits longer |
| rewrite only the keys where the writes fall | reasoned about only. It changes what is stored and what a purge may assume |
| **leaves name the blocks of upper files, and such files get the least compaction** | built. It changes only a cache and a policy |

A busy account's new records lie together, so its flushes make *solid* blocks, with no other layer's block beginning among their keys. Footers show that.

## What each step gained

One run of each, on one node over 45 s. The rate without writes is of the 8 s before, and includes compiling.

| | jobs a second without writes, and with | the node's other threads, ms a job | deltas refused | p99, s |
|---|--:|--:|--:|--:|
| before | 69, 39 | 8.1 | 344 | 2.2 |
| solid blocks, and copies of dictionaries | 50, 35 | 8.5 | 190 | 2.0 |
| and a growing leaf is cut where it grows, its left part keeping the rows | 62, 46 | 5.1 | 0 | 1.5 |

The first step gained nothing by itself, since the rows between two flushes still filled the memory. With both, a new delta took 64 and 69 ms of processor time in two samples just after a flush, and 279 in one just before.
The range had one merge of upper files and no rewrite. Each holder flushes at its own share of `flush_bytes`, so they no longer make their deltas together; that was not measured by itself.

Two more pairs took turns while the machine's load fell. Before: 56 and 32, then 94 and 50, with 249 and 575 deltas refused. After, with other work in the build too: 127 and 95, then 87 and 80, with none.
So such writes cost 42% to 47% before, and 9% to 25% after. A run of 80 s, in which the range split, lost 37%.

**Still slow:** a holder's other threads take 15% of its core, and 40% to 50% for half a second at each flush. Each new delta also replaces its workers.

## Two costs of ordinary ranges

With 250 records a second for each node, spread as usual:

- **A write checked a whole column of its block for each text field**, only to look into the dictionary. Checksums and `madvise` took 0.78 ms a job in the node's threads. The writer now keeps checked copies of the dictionaries, which count as the delta's memory, and they take 0.24.
  Looking without the check would have been simpler, but one flipped bit could then give a record another's text.
- **Each column that a job was the first to read made all deltas again.** They now take every narrow column once jobs have read four, and a third of all. In the first 35 s a node made 22 deltas in place of 72, and replaced 5 workers in place of 23.
  The first 10 s ran at 34 jobs a second in place of 23 (one run each). A table of which jobs read just a third pays up to three times the memory and upkeep for its deltas.

## Ordinary deltas, some minutes on

On 498 machines, after six minutes of writes, making a delta took 370 ms at the median, 25 times a second over the cluster. It ran ahead of the workers, so every round met a stalled node.

A successor is now made on the compactions' threads while the old delta serves, unless that wore out within 10 s. No read waits for such a making: one that nothing serves starts another at once.
Its gain was not measured. Making it in short steps with pauses was the other option, and needs a merge that can stop and go on.

The tests are in `tests/storage/delta_test.cpp`.
