# One append-only delta for each replica

## The problem

At 250 records a second for each core, writes cost the fixed mix 40% of its jobs on 32 one-core machines (92 a second, then 53 to 56 with 4% of the records in
upper layers). [Small fixes](cost-of-fresh-writes.md) had all failed. Each fresh snapshot made a layer, each worker spliced it in, and each batch was planned from six to ten layers.

## The roofline

A one-core node holds 915 blocks and takes 750 records a second, so **a block changes once in about 40 scans of it**. Finding a record's place should then be paid once, by the write. What a scan
must still do is read 5% more records, copy the 8-byte columns that it used to read in place, and fill in the new rows: about 15% of a worker, which is 45% of a busy core. With no job running, I measured
the write path at 4% of an ordinary node (1.4 in the node, the rest in the tunnel) and 41% of each of two relays, so 6.5% of the cell. **That makes 13%, so a tenth was out of reach on these machines** with this write path.
The 15% reported earlier for an idle node included the balancer's copies and 2% that the virtual machine spends by itself.

## Options

| option | why not, or why |
|---|---|
| each worker caches merged blocks | 32 workers would hold 32 copies of the hot columns |
| the node rewrites the hot columns into memory every few seconds | by my reckoning 0.3 s of page faults and copying for each sweep, twice the memory, and still a spliced layer on top |
| run the base and the new records as separate vectors | changes the order of records, which most programs can see |
| send a range's scans to one copy | cuts the upkeep to a third, not the cost of a scan, and work must be able to leave a slow node |
| copy a block's whole patch at each write | 12 kB a write, and every worker faults in the new pages |
| **append fields, and copy only the list of places** | 0.7 kB a write. Chosen; the others were only reasoned about |

A root for each epoch makes every published byte final, so readers need no locks and one image serves all later snapshots. Leaves split as a B-tree's do, which covers a hot account and growing keys.
A delta ends in a segment's footer, so workers, planners and kept results took it with no change. It replaced the cached layers of recent writes, with their merges and their two ways of encoding.
Splices stay for what a delta does not serve: overlapping loads, wide text, gets and old snapshots.

## What it gains

`storage_bench 4000000`, nanoseconds a record for five columns: 2.6 to 3.0 with no writes, 3.2 at 5%, 2.9 at 10% and 3.2 at 50%. It was 4.3 at 10%, and 11.8 for a new worker, which is now 3.4.

Two equal tables of 1.25 million records on one node, one of them written to, with the same jobs sent to each in turn. The worker's time on the written one, weighted as in the mix:

| | fresh writes only | 5% more records, in upper layers |
|---|--:|--:|
| layers (from the earlier entry, by another method) | 1.3 | 1.8 |
| deltas | 1.04 to 1.09 | 1.27 to 1.31 |
| and assembling only the wanted part of a leaf | | 1.22, 1.24 |

On 32 one-core machines, the fixed mix without `account_rank`, 40 in flight, one run of 20 s for each figure. Other work went into the builds too.

| | no writes | first 40 s of writes | about 4% more records | about 17% more, after rewrites | write p50 / p99, ms |
|---|--:|--:|--:|--:|--:|
| layers | 92 | | 53, 56 | | 33 / 87 |
| deltas | 91 | 76, 79 | 64, 67 | 60, 69, 71 | 29 to 36 / 80 to 135 |

So the toll went from 40% to 15% at first and 28% later, or 11% to 25% for each record scanned. **The target of a tenth is missed**, and so is a write p99 of 50 ms, which holds only at 10 arrivals a second (38 ms).

Three nodes of 8 cores took 249,000 records a second with no jobs, and 124,000 beside 139 jobs a second (63 / 258 ms). Offered 250,000 beside jobs, they took 145,000. **That target is missed too.** At such rates a record
costs each node 10 µs with no jobs, and perhaps twice that with a delta to keep. I have no figure for layers on those machines.

## What went wrong

- **On machines the first version gained nothing**, though the storage benchmark was flat. A leaf is half a block plus its new rows, so just over 2,048, and native code ran it as a block and a sliver. That lost
  its paths for a batch of one block: `amount_histogram` and `velocity` took twice as long. Both sizes are now 2,432. Timing each job by itself found it; the mix's profile only showed more time in compiled code.
- **Fetching the next leaf through the program's look-ahead**, not in one burst, gained nothing (1.29 and 1.31, against 1.27 twice), though the burst was half of the cursor's own time. Not kept.
- **After 40 s of writes with no jobs, the next jobs had a p99 of 10 s.** I had let a read do without a delta while one was made, and a delta grow by one column at a time. So forty jobs each encoded every replica's
  recent writes, and the deltas queued behind them. Now a job waits, columns are remembered for each table, and a new delta starts 64 batches back, so that it serves the snapshots of jobs under way. That p99 is 1.7 to 2.7 s, against 1.4 to 2.0 in steady work.
- **Letting deltas wear four times as far under heavy writes** did not help (17 jobs a second against 21, one noisy run each). Not kept.

## Upkeep

| cause | change |
|---|---|
| all ranges reach 12% together | each replica draws its threshold, from 7% to 12%, and nodes flush at different moments |
| a rewrite outranked jobs | it runs ten steps of niceness below workers. The kernel then gives it a tenth of a busy core and all of an idle one, with no controller of ours |
| one budget for any machine | 64 MB a second for each worker. With 32, a lost node's 18 ranges took 72 s to have three copies again, against a limit of 60. With 64, 21 ranges took 46 s, at peak |
| a rewrite held its whole output | it writes a section for every 16 MiB. The footer already had every block's offset, so the format is the same. A burst of 60 MiB batches on 1,024 MiB nodes now peaks at 941, not 1,218 |
| **a load was cut into three ranges a node, and a range split above a third of a node's share**: exactly the mean, so half of them split, and their parts were then moved | a range must be half as large again. No range moves in a cell while a new one's size is only a guess |
| a range's reading faded in a minute, so moves followed the jobs back and forth (from the source; not measured by itself) | its peak fades over 20 minutes |

Appending sections at first lost a flush its right to a full disk's last room, which a test caught. A segment of one section is written as before.

A fresh load on 32 machines then saw no split or move in 200 s of writes and jobs. It had seen 4 moves before any write, so that size shows little; I did not repeat the run on 128 that had 361 swaps.

## A burst

Ten times the full rate for 4 s on 32 machines, at 10 arrivals a second, took the jobs' p99 from 0.2 s to 1.7, which **misses the target of 1 s added**. The one cell delivers 36,000 records a second, bound by its relays.
I guessed that the opening window of 24 MiB, a second's worth, was the cause. With 6 MiB two bursts gave 1.2 and 2.1 s, and a seventh fewer records got through, so it was not kept.
A node's next chunk now goes ahead of its credit if the last credit came within 120 ms, not 30. That did not move the write p99 beyond its noise.

## The simulator beside machines

`simulate_scale 128 load jobs both burst --batches 128 --batch-bytes 157000 --jobs 0 --in-flight 40 --job-ms 4.7 --unevenness 2 --ranges-per-node 3 --burst 10 --patience 2`, one seed, with cores that now pay for flushes and compactions:

| | simulator | 128 machines, earlier builds |
|---|--:|--:|
| jobs a second, without and with writes | 110, 116 | 84, 66 |
| write p50 / p99, ms | 36 / 72 | 30 / 111 |
| a relay's core, besides jobs | 59% | 53% |
| a tenfold burst adds to the jobs' p99 | 0.8 s | 1.2 s |

It is close on the write path. **It is still too kind to jobs**, as it charges nothing for drivers, merges or what writes cost a scan.
