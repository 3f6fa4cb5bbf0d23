# Rounds, writes and loads on earlier builds

These were measured before release 0.4, and not again since.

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
