# Rounds, writes and loads on earlier builds

These were measured on builds before 0.6; the first two sections before 0.4.

## Rounds

`python3 bench/rounds.py --runs 5` runs on 24 nodes of one worker in cells of 6. Its 3 million records lie in 211 ranges, and one account has 60% of
them. Every answer is checked. These are medians of release 0.1, with all nodes on 8 threads of an AMD EPYC VM whose other threads were busy.

| loop | rounds | kB to the driver | ms |
|---|--:|--:|--:|
| a histogram, for comparison | 1 | 6 | 8 |
| float sums in 300 groups | 2 | 744 | 20 |
| a window for each account, of about 3,000 records | 2 | 140 | 22 |
| of 30,000 | 2 | 733 | 44 |
| of 70,000 | 2 | 1,390 | 69 |
| of 200,000 | 3 | 2,357 | 423 |
| the last 5 amounts | 2 | 42 | 15 |
| the last 50,000 amounts | 2 | 14,323 | 156 |
| an average smoothed by 0.05 | 2 | 34 | 14 |
| by 0.0005 | 4 | 45 | 26 |

## Writes and loads

`bench/run.py --records 8e6 --nodes N --seconds 12 --ingest 250000`, with all 11 jobs and 40 in flight, on a 32-thread AMD EPYC VM; the range over three runs.
**The target of 250,000 records a second with a p99 of 50 ms is missed.** A wait counts from when its batch was due, so it grows while writers fall behind.

| nodes | written a second | write p50 | write p99 | jobs a second |
|--:|--:|--:|--:|--:|
| 3 | 196,000-216,000 | 1.0-1.6 s | 2.4-3.4 s | 95-115 |
| 8 | 244,000-248,000 | 145-341 ms | 584-892 ms | 88-89 |

With three nodes, each takes every record, and its one main thread is full. Three nodes on 8 threads take 80,000 a second with a p50 of 14 to 17 ms and a p99 of 44 to 70,
beside 106 to 126 jobs a second of the three histograms, `riskiest`, `velocity` and `reach` on 4 million records. A disk that other programs keep busy makes it far worse.

`bench/writes.py --nodes 3 --records 2000000 --prepared --frames`, one run on 8 threads and the benchmark's 630-byte records, with the
data in memory. [Performance](figures-of-0-1-and-0-2.md#interfaces) has narrow records.

| one Python client | records a second | target |
|---|--:|--:|
| bulk load of packed pages | 1,190,000 | 1,000,000 |
| `load` of a DataFrame | 452,000 | 300,000 |
| `write` of DataFrames of 10,000, one after another | 209,000 | 300,000 |

## The commit log

`build/bin/log_bench /tmp` runs five members as threads, with real sockets and syncs to one disk.
On a shared 32-core AMD EPYC machine under other load, with 200-byte commands:

| callers | commits a second | p50 | p99 | reads a second |
|---|---|---|---|---|
| 1 | 1,000 | 1.0 ms | 1.6 ms | 3,600 |
| 32 | 13,000 | 2.4 ms | 4.8 ms | 90,000 |
| 512 | 56,000 | 7.7 ms | 25 ms | 490,000 |

Losing the leader delays a commit by this much, over 100 simulated runs each:

| the leader | median | worst |
|---|---|---|
| is killed, paused or cut off | 0.56 s | 0.74 s |
| can send but not receive | 1.28 s | 1.53 s |

## Placement

From `build/bin/balance_test --gtest_output=json`, which counts bytes and simulated time, so they do
not depend on the machine. Imbalance is the fullest node over the mean.

| case | copied | imbalance |
|---|---|---|
| one 5 GiB range on 5 nodes | 1.4 × the table | 1.03 |
| one 32 GiB range on 32 nodes | 2.9 × the table | 1.17 |
| one 20 GiB range on 8 cells of 6 nodes | 2.8 × the table, ending as one run in each cell | 1.06 |
| 8 nodes join 32 | 1.3 × the least possible | 1.10 |

With 8 nodes and small ranges, every range has three copies again 16.9 s after the log's leader is
killed. With more data, add the time to copy one node's share to about three others.

## Planning

`build/bin/planner_bench` plans a whole table of 10,000 ranges for
1,000 nodes. Medians on one core of an AMD EPYC:

| chunks | the three levels in turn | all 1,000 nodes in one plan | busiest node / mean |
|---|---|---|---|
| 10,000 (no blocks) | 0.10 ms | 4.2 ms | 1.12 |
| 100,000 | 0.15 ms | 3.5 ms | 1.06 |
| 10,000,000 | 0.14 ms | 3.0 ms | 1.06 |

The time follows the number of ranges in a cell and not their size. Building the catalog is not
included. A head rebuilds its cell's when one of the cell's ranges changes, in its keys or its size, but keeps one of thousands for a second or two. The driver's node rebuilds the spans only when
keys move to another cell.

`python3 bench/hot_range.py` times a scoring job on 12 ranges, one of them 50 times the median, on 3
nodes of 4 workers. On an idle 32-thread AMD EPYC VM, one piece a range takes 338 ms and the chosen
cover 67 ms, which is 5.1 times faster. It needs 12 free cores.

With `reused_result_bytes`, on 24 million unchanged records and 12 threads, a repeated histogram took 7-8 ms in place of 22-26, and a float sum 33-37 in place of 41-55.
