# The final score of release 0.6

`batch8` is 60 jobs that an independent author (a model) wrote as a team's repository. Nobody had read it or tuned to it. It first ran on dcc6d2c3, and only totals were told to those who changed the product.
[The manual](../docs/figures.md) has the medians, and [another entry](last-runs-on-machines.md) the separate machines.

The final runs are of 215ba878. Three small commits to `src` followed, up to 7d818f1b, and were not timed. One of them counts a lookup by a `Decimal` as one that may raise, which could change a plan.

## How

The machine ran nothing else. It had 32 AMD EPYC cores, of which 16 ran 3 nodes and the clients, or DuckDB 1.5.1. There were 20 million records, 300 users and 40 jobs in flight. Release 0.5 (ccd09133) and the new build took turns, each with its own program and client and the new build's `bench/`.
Every run had a new cluster. The seed was 60608 throughout, so the three runs of `batch8` and of the fixed mix drew the same jobs, and their range shows the machine's noise but not that of the draws.

A throwaway script called the benchmarks' own `Mix`, `Peer` and reference, so that checking could wait until the end. The nearest commands are these:

```sh
taskset -c 0-15 ./dev compare wide --score batch8 --seed 60608 --parts everyday incident month_end
taskset -c 0-15 ./dev bench --records 20e6 --seed 60608 --nodes 3 --ingest 4000 --seconds 20
```

Each cell below has the three runs in order.

## batch8, on 215ba878

The everyday mix ran for 30 s on the cold cluster, and then the others for 20 s each. There were no writes, and no job failed in any system.

| mix | system | jobs a second | interactive p99, s | ns a record |
|---|---|---|---|---|
| everyday | 0.6 | 77.2, 77.0, 67.5 | 1.28, 1.18, 1.53 | 9.8, 9.8, 11.2 |
| | 0.5 | 25.5, 27.1, 26.3 | 6.14, 5.90, 6.17 | 31.9, 29.9, 30.7 |
| | DuckDB | 25.1, 26.9, 28.7 | 25.8, 21.4, 20.0 | |
| incident | 0.6 | 74.2, 75.5, 66.3 | 1.20, 1.11, 1.43 | 10.3, 10.1, 11.7 |
| | 0.5 | 24.6, 25.8, 26.9 | 6.89, 7.23, 6.93 | 32.9, 30.7, 29.0 |
| | DuckDB | 26.1, 26.2, 25.0 | 20.2, 20.3, 18.7 | |
| month end | 0.6 | 48.5, 48.8, 41.2 | 1.59, 1.55, 1.88 | 15.8, 15.8, 18.8 |
| | 0.5 | 20.2, 22.7, 23.4 | 6.36, 5.33, 5.08 | 40.5, 36.4, 34.8 |
| | DuckDB | 25.9, 27.0, 26.6 | 8.0, 9.3, 13.4 | |

By medians, 0.6 has 2.9, 2.9 and 2.1 times 0.5's rate, and 2.9, 2.8 and 1.8 times DuckDB's. Why its third run was an eighth slower is not known. One run of dcc6d2c3 had given 81.5, 74.8 and 48.9.

**This batch is kinder than `batch7`.** Release 0.5 runs its everyday mix as fast as DuckDB, and ran `batch7`'s at [a third of DuckDB's rate](midway-on-a-teams-batch.md). Two batches give two very different scores, so neither should be taken for the score of any team's code.

Alone, one warm run of each job was 0.82 times as fast as one run of its twin, by geometric mean. Seven of 59 were over three times slower.

### Answers

| answers | build | CPython's |
|---|---|--:|
| the earliest draw of each of the mixes' 59 jobs, timed | dcc6d2c3 | 59 of 59 |
| the same in each final run | 215ba878 | 177 of 177 |
| the same | 0.5 | 177 of 177 |
| all 60 jobs twice on 400,000 records, and again with `hold_above=500` | dcc6d2c3 | 240 of 240 |
| the same on another seed | 7d818f1b | 240 of 240 |

CPython took 204 s on 32 cores for the first row. The next two were compared with those verified answers by a 48-bit digest of the job, its parameters and the value, with its types, float digits and dict order. The other 13,900 or so timed answers of 215ba878 were not checked.

### Coverage

| records | build | splittable | parallel with the driver under a quarter, and native | interactive jobs of at most 6 steps | most steps |
|---|---|--:|--:|--:|--:|
| 20 million | 215ba878 | 59 | 57 | 56 of 57 | 7 |
| 10 million | dcc6d2c3 | 59 | 57 | 54 of 57 | 7 |
| 400,000 | dcc6d2c3 | 59 | 41 | | |

The last row is low because a driver's few fixed milliseconds are a quarter of CPython's time there. The gain from 1 to 8 cores has the same trouble. On 10 million records only 24 of the 57 gained three times, but only one job took half a second on one core.
On 40 million (13617a11) 53 did, with a median of 5.6, and the other four read under 1% of the table. The target pools two batches, but `batch7`'s driver was not measured at first sight, so this is `batch8` alone.

## The fixed mix

It ran for 20 s under 4,000 writes a second, after 4 s of warming. The baseline has no users. It ran its own benchmark for 15 s on a cold cluster, unchecked, while 0.6's single user had 15 s on a warm one.

| build | jobs a second | interactive p99, s | writes' p99, ms |
|---|---|---|---|
| 215ba878 | 107.8, 107.5, 102.0 | 0.60, 0.64, 0.66 | 31, 32, 29 |
| 0.5 | 109.0, 114.7, 118.9 | 0.63, 0.58, 0.57 | 26, 24, 25 |
| 215ba878, one user | 126.6, 127.2, 114.3 | 0.50, 0.52, 0.56 | |
| the baseline, 611f6017 | 17.3, 19.1, 18.1 | 11 to 14 in its slowest class | 7,254, 6,735, 5,752 |
| earlier: dcc6d2c3 | 105.4, 88.5, 94.3 | 0.67, 0.73, 0.70 | 59, 34, 43 |
| 0.5 beside it | 118.1, 113.7, 94.1 | 0.60, 0.64, 0.69 | 24, 26, 29 |
| dcc6d2c3, one user | 128.8, 102.0, 115.1 | 0.50, 0.60, 0.54 | |
| the baseline beside it | 22.7, 21.1, 20.0 | | 4,891, 7,504, 6,596 |
| dcc6d2c3, ten jobs, no writes | 110.2, 106.8, 102.9 | 0.66, 0.66, 0.68 | |
| DuckDB, the same | 49.5, 40.1, 47.1 | 4.4, 4.7, 4.6 | |

**0.6 is slower than 0.5 on this mix,** by 6% in the final runs, whose ranges do not overlap. It takes 7.1 to 7.5 ns a record against 6.4 to 7.0. The cause was not looked for.
One answer of each job was checked in each run with writes and 300 users: 33 of 33 on each of the two new builds.

## The forty heavy jobs, on dcc6d2c3

Each mix ran for 21 s without writes, and without `train_one_epoch`, which has no SQL. No job of ours failed. The timed answers were not checked; on 400,000 records 85c00ebc gave CPython's for every job. There was no time to repeat these on the final build.

| mix | system | jobs a second | p99 of all jobs, s |
|---|---|---|---|
| everyday | dcc6d2c3 | 55.9, 28.3, 50.6 | 2.0, 6.0, 2.1 |
| | 0.5 | 51.6, 44.0, 41.6 | 2.1, 2.4, 2.6 |
| | DuckDB | 43.2, 41.6, 40.6 | 5.5, 5.7, 6.0 |
| incident | dcc6d2c3 | 22.0, 8.7, 21.1 | 4.9, 13.4, 5.5 |
| | 0.5 | 16.0, 13.8, 13.9 | 8.9, 8.5, 8.8 |
| | DuckDB | 23.0, 20.0, 19.0 | 13.0, 15.9, 17.1 |
| month end | dcc6d2c3 | 13.0, 7.1, 9.3 | 8.4, 13.8, 10.5 |
| | 0.5 | 12.0, 9.6, 9.4 | 8.9, 11.1, 11.6 |
| | DuckDB | 19.3, 19.3, 18.3 | 9.8, 10.0, 11.2 |

During the new build's second turn the machine's cores waited 429 s for the host's, against 2 s or less in every other turn. It is reported as it came. **The aim of twice DuckDB's rate is missed on all three,** and month end has not moved.

### Against the hand-written programs

These are processor ns a record for each job alone: the median of three warm runs on 10 million records, on 8 reserved cores of a busy Intel Xeon. The hand-written times were taken earlier on such a machine, and were not run again.
The aim was twice the hand's time plus 3 ns. **None of the twelve meets it.**

| job | by hand | 0.5 | 85c00ebc | times the hand's |
|---|--:|--:|--:|--:|
| `account_risk_table` | 34 | 286 | 82 | 2.4 |
| `reach_by_country` | 35 | 239 | 159 | 4.6 |
| `last_hours_dashboard` | 3 | 22 | 15 | 4.9 |
| `memo_screening` | 15 | 84 | 74 | 5.0 |
| `impossible_travel` | 12 | 102 | 68 | 5.7 |
| `merchant_decline_bursts` | 38 | 390 | 224 | 5.9 |
| `top_chargeback_merchants` | 12 | 85 | 72 | 6.0 |
| `shared_device_rings` | 11 | 421 | 86 | 7.8 |
| `round_trips` | 52 | 516 | 492 | 9.5 |
| `train_one_epoch` | 13 | 1,253 | 173 | 13 |
| `ticket_percentiles` | 11 | 179 | 184 | 17 |
| `pagerank` | 23 | 455 | 440 | 19 |

## New code, users and writes, on 13617a11

This is `batch6` on those 8 cores, while the machine's load was 70 to 110: 10 million records, 300 users, and the builds in turn. The first four rows run one job at a time under 2,000 writes a second, weighted as in the everyday mix.
New code is each job's first run on a cluster that `batch5` had warmed, and known code its fifth. The next two rows have 40 in flight for 10 s. Only the last three, which are `bench/fixed_costs.py`'s median job, had their answers checked.

| | 13617a11 | 0.5 |
|---|---|---|
| wait with new code, ms | 57.9, 55.8, 55.9 | 77.4, 65.2, 67.9 |
| with known code | 37.2, 32.5, 36.9 | 37.2, 38.4, 35.0 |
| processor time with new code, ms | 196, 184, 187 | 231, 202, 204 |
| with known code | 160, 140, 149 | 153, 152, 142 |
| jobs a second without writes | 97.5, 94.3, 95.1 | 87.5, 84.8, 99.1 |
| with writes | 79.4, 80.1, 93.4 | 82.3, 77.6, 89.2 |
| on 2,000 records: processor time, ms | 13.0, 15.2, 13.2 | 14.1, 13.9, 11.7 |
| wait | 11.4, 13.1, 11.5 | 12.4, 12.3, 9.9 |
| wait of a first run | 24.9, 24.6, 22.5 | 22.5, 22.3, 19.3 |

**All four aims are missed.** New code waits 1.56 times as long as known code (aim 1.25), and takes 0.92 of 0.5's processor time (0.6). The fixed cost is 13 ms (7), and writes cost 15% of the rate (10%). Only new code has clearly gained.

## Earlier: b4a1b6c4 against 24ebebfa

These were 16 cores, 20 million records and three runs, with the answers unchecked. `batch7` had by then been tuned to. Figures are jobs a second.

| mix | b4a1b6c4 | 24ebebfa | DuckDB |
|---|---|---|---|
| `batch7`, everyday | 39.8 to 42.2; none failed, and the p99 was 2.9 to 3.4 s | 10.3 to 11.7; 3% failed | 19.5 and 23.1, with a p99 of 20 to 29 s |
| heavy, everyday | 43 to 51 | 38 to 50 | 46 |
| heavy, incident | 18 to 20 | 17 to 18 | 20 |
| heavy, month end | 8.4 to 11.9 | 8.1 to 10.1 | 21 |
