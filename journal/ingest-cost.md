# What a written record costs

The target is 250,000 records a second on one machine, with jobs running and a p99 of 50 ms. With 40 jobs
in flight on 12 cores the cluster took 115,000, and jobs fell from 194 a second to 19. Nodes used 72% of
all processor time, and their main threads ran up to 112 ms late.

## Where it went

Each job sealed the newest batches of every replica that it read, with all 18 columns, on the node's
thread. Memory layers were then merged by the rule of four, so `raw` (most of a record's bytes, and read by no job) was
copied about ten times on each of three replicas before it reached a file. Slices crossed the node's thread
uncompressed, even from a node to itself. Files were rewritten 17 times.

| option | outcome |
|---|---|
| keep wide values in separate files, by pointer | reasoned only: scans of that column become random reads of compressed blocks |
| one memory table for a node, shared by its replicas | reasoned only: saves fixed costs, but not the copying, and replicas are at different epochs |
| **keep batches as they came, and make reads' layers on demand, with only the columns read** | built |
| **a budget for compaction, with a lazier rule beyond it** | built |
| **fetch a chunk compressed, and cut it off the node's thread** | built, for up to nine nodes |
| **copy a flush's rows together before interleaving them** | built. Gathering from hundreds of cold batches was about a tenth of the nodes' time; its gain was not measured apart |
| **short scheduler turns for a node's threads** | built, in the same step |
| an inline path for int keys in the splice | about 10% off a cold scan at 10% new records, near the noise |

## Result

`bench/run.py --records 16e6 --seconds 15 --ingest 250000` with the first six native jobs, 5 nodes on an idle
32-thread AMD EPYC VM, three alternating runs of 6c4e7a9 and 5b74d8d:

| jobs | | written a second | write p50 | write p99 | jobs a second | job p50 |
|---|---|--:|--:|--:|--:|--:|
| 10 a second | before | 163,000-216,000 | 211-2,927 ms | 2.6-5.9 s | 10 | 336-694 ms |
| | after | 248,000 | 15-33 ms | 94-201 ms | 10 | 91-152 ms |
| 40 in flight | before | 142,000-146,000 | 3.6-3.9 s | 7.7-8.2 s | 32-33 | 1.1 s |
| | after | 235,000-244,000 | 370-606 ms | 1.1-1.8 s | 42-44 | 0.9 s |

Waits count from when a batch was due. Each of 25 writers sends one batch at a time, so once a write
takes over 100 ms the waits are mostly that writer's backlog.

At 1,250 records a second with 40 jobs in flight on 12 cores, p99 went from 48 ms to 32 ms (one run each).

## Why the p99 is still missed

No single stage is slow. At 200,000 a second on 12 busy cores, inside the node (p50 / p99): packing 1.7 / 27 ms,
two synced copies 8 / 50, the commit 10 / 49, of which one sync of the disk is 3 / 21; the main thread
ran 0.6 / 10 ms late. A write is a dozen wake-ups and two syncs, on a disk that also takes every flush.
The client saw 38 / 561 ms where the node saw 24 / 109: one Python process, with 25 generators beside it.

One cause was simpler than I had thought. Packing a write shared its threads with up to four flushes, two compactions and the jobs' merges, first come first served.
Each kind now has its own. On 8 threads, with 3 nodes, 80,000 records a second and 40 jobs in flight, three alternating runs gave a p99 of 150-162 ms before and 44-70 ms after. Other work went into the second build too.

I also tried making workers nicer than 6, on a disk in memory:

| workers | write p99 in each run, ms |
|---|---|
| nice 6 | 89, 67, 41, 54 |
| nice 14 | 50, 47 |
| nice 19 | 40, 45 |
| the idle policy | 37 |

That suggests a gain, but within the spread, and jobs would then starve beside any other busy program. They stay at 6. While other programs kept the same disk busy,
each of the two syncs took 70 to 90 ms, and the cluster took under half of the writes. Not tried: intake files that are written in place, so that a sync needs no journal commit.

## The full rate on one machine

I had scaled 80,000 records a second on 8 threads to 250,000 on 25, and that was wrong. On 32 threads three nodes reach only about 205,000, with the data on disk or in memory,
while 15% of the machine is idle: each node's main thread is at 100%, and more cores do not help it. Its profile is flat (waking other threads 9%, copying 8%, allocating 6%, comparing keys 4%).
Eight nodes, each with three eighths of the records, keep up, at a p99 of 0.6 to 0.9 s. A node with several event loops, each owning some ranges, would be the next design.

## Scans under heavy writes

Each worker keeps its own splices, so every new or merged layer is searched into the blocks below it by
every worker that reads the range. In the runs above that was about a quarter of the workers' time.
Computing a file's splice once, when it is written, has not been tried; [scanning under ingest](scanning-under-ingest.md) has what was.

## Bulk load and DataFrames

A loaded record costs the nodes 5 to 6 µs in all, and about a third of that is page faults. I guessed
that buffers of over 16 MB, which the allocator maps afresh each time, were the cause. Neither pages of
20,480 records in place of 65,536 (11.5-11.7 processor seconds for 2.5 million records, against 12.0-15.1)
nor a reserved arena (12.7-13.7) gained more than the noise of a busy machine, so both were left out.
The benchmark's load stayed at 830,000-910,000 a second on an idle 32-thread machine with four generators,
so it now runs eight; that has not been timed there.

Packing a DataFrame of 50,000 records took 132-143 ms. Joining a text column before looking for missing
values, and checking whole numbers with NumPy, brought it to 93 ms, of which 41 are `raw`. One `write` is
packed, sent, sorted, compressed and synced in turn, so it reaches half of the target. `load` overlaps its
pages, and passes it.

`chunkwise load` of a million rows of CSV was short of threads, not of speed: 16 MB blocks made six pieces of work. With blocks of 4 MB, and with the reading thread no longer
counting lines a byte at a time or sorting all key hashes at the end, three alternating runs on 8 threads gave 1.49-1.55 million records a second, from 1.02-1.12. Gzipped CSV went from 0.75-0.80 to 1.07-1.28, and
JSON Lines from 0.86-0.96 to 1.20-1.46.
