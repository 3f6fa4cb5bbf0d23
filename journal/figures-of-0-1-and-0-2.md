# The speed of releases 0.1 and 0.2

These are with one user, and of 0.2 unless they say otherwise. Figures that meet their target are in bold.

## The wide set

```sh
PYTHONHASHSEED=0 taskset -c 0-15 ./dev compare wide --batch batch2 --seed 71 --rounds 1 --seconds 12 --timeout 20 --check 0
```

This runs three node processes on 16 threads of a 32-thread AMD EPYC VM that ran nothing else, with 20 million records in three replicas and no ingest. DuckDB 1.5.1 takes turns on the same threads.
Each figure is the median and range of three runs, with seeds 71 to 73, and they were the batch's first. The timed answers were not checked. On 4 million records, one answer to each of the 40 jobs is CPython's. Its speed was not compared with CPython's.
[The benchmark](../docs/internals/benchmark.md#the-wide-set) says how it measures, and [the journal](wide-set.md#the-first-score) has each run.

### Mixes

40 clients, each submitting as soon as it has its last answer. The targets are twice DuckDB's rate and a third of its p99. No job failed.
A run has only 200 to 700 jobs, so its p99 rests on the slowest few.

| mix | jobs a second | DuckDB | target | p99, s | DuckDB | target |
|---|--:|--:|--:|--:|--:|--:|
| everyday | 21.2 (20.1-25.9) | 17.8 (14.2-20.8) | 35.6 | 11.0 (10.2-14.4) | 19.1 (11.1-19.8) | 6.4 |
| incident | 21.0 (18.4-23.6) | 21.8 (18.8-24.5) | 43.6 | 15.2 (11.6-15.6) | 14.1 (13.4-15.6) | 4.7 |
| month end | 26.8 (25.9-28.2) | 22.4 (21.6-22.8) | 44.8 | 9.8 (8.5-12.4) | 10.1 (9.9-10.7) | 3.4 |
| everyday, without large state | 49.3 (43.1-50.4) | 27.2 (26.9-28.7) | none | 10.9 (10.2-12.9) | 9.4 (9.2-10.3) | none |

### Jobs alone

Each job is timed once in a run, after a first call that compiles it. Speed is the geometric mean over the jobs. Processor time is the whole cluster's, in ns a record,
weighted by each mix: the median of ours, then of DuckDB's.

| jobs | times DuckDB's speed (target 1.5) | over 3 times slower (target 0) | processor time, everyday | incident | month end |
|---|--:|--:|--:|--:|--:|
| all 40 | 0.69 (0.67-0.73) | 10 (10-12) | 45 : 73 | 45 : 56 | 37 : 46 |
| 24 with small state | 0.86 (0.84-0.93) | 4 (3-5) | 27 : 42 | 26 : 30 | 23 : 30 |
| 16 with large state | 0.49 (0.47-0.51) | 7 (6-7) | 84 : 154 | 95 : 119 | 61 : 79 |

So the typical job waits longer than in DuckDB, while a mix takes less processor time in all. These jobs are over 3 times slower by their median:

| job | times slower | ms | DuckDB, ms | ns a record | DuckDB, ns |
|---|--:|--:|--:|--:|--:|
| shoppers_also_visit | 46.4 (46.2-62.4) | 6,671 (6,540-6,819) | 144 (105-147) | 448 | 89 |
| merchants_losing_volume | 8.3 (5.7-9.3) | 295 (269-339) | 37 (35-48) | 70 | 22 |
| latency_tail_by_route | 6.6 (6.0-6.6) | 258 (143-482) | 39 (24-73) | 55 | 8 |
| conduit_accounts | 5.8 (4.9-7.2) | 256 (207-333) | 44 (42-46) | 103 | 24 |
| two_way_pairs | 5.6 (5.5-6.0) | 270 (238-281) | 47 (43-49) | 111 | 26 |
| cards_exposed_at_merchant | 5.3 (3.8-5.3) | 293 (198-342) | 55 (52-65) | 124 | 33 |
| account_ip_history | 4.5 (4.3-5.2) | 44 (44-49) | 10 (9-10) | 3 | 2 |
| ticket_size_by_category | 4.0 (3.7-4.1) | 561 (483-569) | 137 (131-141) | 62 | 21 |
| invoices_paid_by_many | 4.0 (2.8-4.3) | 161 (148-174) | 41 (40-53) | 50 | 29 |
| daily_cash_reports | 3.9 (2.7-4.3) | 86 (59-88) | 22 (20-23) | 13 | 10 |
| largest_senders_to | 3.3 (2.3-3.8) | 63 (20-63) | 17 (9-19) | 11 | 8 |

## The fixed mix

These are the jobs that Chunkwise was tuned for, without `unusual_amounts`, which has no SQL twin. The machine, the table's size and the seeds are as above, with 40 clients:
`./dev compare --records 20e6 --peers --parts mix --rounds 1 --seconds 10 --check 0`. The two builds took turns, and DuckDB was not run.

| | jobs a second | p99, ms | p99 without `account_rank`, ms |
|---|--:|--:|--:|
| release 0.2 | 150 (147-152) | 780 (775-817) | 611 (582-656) |
| release 0.1 | 151 (132-160) | 846 (811-959) | 562 (547-571) |

The rate is unchanged, and the p99 of interactive jobs is 9% worse.

**The remaining figures on this page are of release 0.1.**

## The fixed mix against DuckDB

This section and the next are from `taskset -c 0-15 ./dev compare --parts alone mix --rounds 1 --seconds 15 --check 0`, on the same kind of VM with 64 million records.
Each figure is the median and range of three runs on new data, alternating with [the peers](../docs/internals/benchmark.md#against-the-peers). Every timed answer of a job alone agreed with the peers' to nine digits.

| | jobs a second | p99, s | p99 without `account_rank`, s |
|---|--:|--:|--:|
| Chunkwise | 52.3 (41.0-55.7) | **1.9** (1.8-2.5) | 1.1 (1.1-1.4) |
| DuckDB | 13.6 (11.3-15.7) | 13.0 (12.8-14.4) | 13.0 (12.8-14.4) |
| target: 5 times its rate, a fifth of its p99 | 68.0 | 2.6 | |

The ratio was 3.5 to 3.8 in the three runs. It depends on the machine. A second VM of the same size, with light other work, gave these in three
rounds on one table. There, one answer to each of the 11 jobs was checked against CPython on the whole table, and all were exact.

| the second VM | jobs a second | p99, s |
|---|--:|--:|
| Chunkwise | **65.7** (54.7-67.7) | **1.7** (1.7-1.9) |
| with ingest of 750 records a second | 45.7 (43.6-49.9) | 2.3 (2.2-2.3) |
| DuckDB | 11.2 (11.1-15.3) | 15.2 (14.4-15.3) |

## Each job of the fixed mix alone

Waits in ms. The targets are 2 times faster than DuckDB, at most 1.5 times the C++ plus 3 ms (the *limit*), and 100 times
faster than PySpark. Processor time is that of the whole cluster. The PySpark ratios are from one run with `--peers spark` on the second VM.

| job | Chunkwise | ns a record | DuckDB | times faster | C++ | limit | times faster than PySpark |
|---|--:|--:|--:|--:|--:|--:|--:|
| amount_histogram | 37 (35-45) | 6.5 | 112 (103-132) | **3.0** | 14 (13-15) | 24 | **120** |
| spend_by_category | 59 (47-63) | 8.9 | 46 (37-49) | 0.8 | 18 (18-19) | 30 | **111** |
| most_declined_merchants | 27 (25-30) | 4.4 | 37 (33-44) | 1.4 | 10 (9-12) | 18 | **134** |
| riskiest | 42 (42-48) | 7.8 | 186 (157-193) | **4.4** | 124 (112-129) | **189** | **236** |
| velocity | 41 (37-49) | 6.3 | 107 (103-121) | **2.6** | 12 (11-15) | 21 | 96 |
| unusual_amounts | 33 (33-41) | 5.6 |  |  | 16 (16-20) | 27 | **146** |
| outliers | 50 (50-55) | 10.6 | 34 (31-44) | 0.7 | 13 (12-14) | 22 |  |
| longest_decline_run | 25 (22-27) | 3.7 | 84 (83-86) | **3.3** | 7 (7-9) | 13 | **177** |
| reach | 21 (13-23) | 0.6 | 40 (33-46) | 1.9 | 18 (17-20) | **30** | **606** |
| follow_the_money | 17 (10-22) | 0.3 | 76 (70-84) | **4.5** | 19 (18-20) | **31** |  |
| account_rank | 353 (311-387) | 35 | 156 (122-169) | 0.4 | 22 (19-23) | 36 |  |

All run parallel and native. In profiles, 25 to 44% of a scan is the check of its blocks' checksums, which is also where it first waits for memory, and a job spends about 6 ms before and after its scan.
An exact float sum takes a second round, which the peers do without. `reach` and `follow_the_money` read only the accounts that they visit, while the C++ scans.

## Small tables

`./dev compare --parts small`, on the second VM. On 10,000 records, the 11 jobs answer in **20 to 43 ms** when their source is new (target 50). Once compiled, the eight scans
answer in 4.9 to 6.9 ms (target 5), the two walks in 8 to 9, and `account_rank` in 14. Four more runs were up to 30% slower, and `account_rank` once took 55 ms at first.

These follow the machine's speed closely. A faster VM gave 10 to 19 ms and 1.6 to 4.4 ms.

The median job of `batch4` on 2,000 records, by [`bench/fixed_costs.py`](../docs/internals/benchmark.md#fixed-costs), in three runs on four cores of an overloaded machine:

| ms | the cluster's processor time (target 5) | wait (target 5) | wait for new source (target 50) |
|---|--:|--:|--:|
| one user | 6.3-6.9 | 7.3-7.8 | 42-46 |
| 300 users | 14.1-14.5 | 14.2-16.6 | 50-56 |

## Cold

Three nodes with 24 million records, on 24 threads that other work shared, just after a restart with the table dropped from the page cache. Ranges are of
two runs. A record takes 125 bytes on disk, and starting the cluster reads 1.5 of them. `./dev compare --parts cold` measures the same.

| job | first, ms | bytes read a record | second, ms |
|---|--:|--:|--:|
| amount_histogram | 445-502 | 12.4 | 182-205 |
| riskiest | 490-659 | 19 | 254-305 |
| reach | 173-305 | 0.5 | 126-209 |

The histogram needs 12 bytes. A second job still reads from the disk, where it is given other copies of the ranges.

**Four times the memory.** The same nodes, with three workers each, in a memory cgroup of 2,200 MiB against 8.6 GiB of files. Processes and
shelves took 1.3 to 1.4 GB of that. Eight clients ran the eight scans of the mix for 6 s, twice in each of two runs; no job failed.

| | jobs a second | p99, s | MB read for each job |
|---|--:|--:|--:|
| with the limit | 4.2-7.2 | 2.8-4.1 | 38-106 |
| without it, once warm (one run) | 33 | 0.4 | 0 |

## Against CPython

`bench/per_core.py uncompiled_jobs` compares the whole cluster's processor time with CPython's on a list in memory. These are the ranges of six runs on 8 threads of the second VM.
CPython's own time varied by up to a factor of two between them.

| code that runs in the Python engine | times CPython's speed (target 0.7) |
|---|--:|
| check_digits | **0.89-1.46** |
| rare_check_digits | **1.10-1.77** |
| tree_scores | 0.66-1.23 |
| long_hops, which is sequential | 0.61-0.89 |

Over the wide set's 246 jobs for tuning, on a million records (`bench/per_core.py tuning batch2 batch3 batch4`), the geometric mean is 5 times
CPython's speed. That is one run, on a busy machine. Jobs that make several new strs for each
record, or read wide text, run at about CPython's speed.

The aim that no job take over 1.5 times CPython's time is missed. Two of those 246 take 2.4 and 3.1 times, light loops that run wholly in the driver 1.6 to 4.5,
and 27 of 61 generated programs up to 9.7, on 200,000 records.

## Interfaces

`python3 bench/interfaces.py --records 1000000`: three local nodes on 8 threads, with their data in memory, while other work ran on the rest of the
machine; eight columns. Medians of 200 small requests, or of three large ones, in one run; for loads of files, the range over three runs.

| | Python | HTTP with JSON | command line |
|---|---|---|---|
| write one record; get one | 1.2 ms; 0.6 ms | 0.9 ms; 0.3 ms | |
| a job on 1,000 records | 2.5 ms | 1.3 ms | 23 ms |
| write, records a second | dicts 569,000; a DataFrame 1,245,000 | 480,000 | |
| load | a DataFrame 1,710,000 | | CSV **1.49-1.55 million**; gzipped 1.07-1.28; JSON Lines 1.20-1.46 |
| scan | 767,000 | 720,000 | |
| a large result, entries a second | 2,100,000 | | 1,170,000 |

[Another entry](earlier-figures.md#writes-and-loads) has the waits of writes while jobs run, and [the runs of 0.4](runs-of-0-4.md#storage) what writes cost jobs.

## One analyst beside another

`python3 bench/neighbours.py --seconds 3 --nodes 3`, on 12 threads and 4 million records, in two runs. The figures are one
analyst's p99 in ms, alone and beside another's 100 heavy jobs (the worse of two kinds). The target is at most twice.
It has not been measured on separate machines.

| job | alone | beside them |
|---|--:|--:|
| a lookup | 14.7-15.2 | 8.1-9.3 |
| a histogram | 9.4-11.9 | 14.9 |

## Coverage of unseen jobs

Batches 14 and 15, measured for release 0.1, in one run, with three tables side by side on a 32-thread AMD EPYC VM. No answer was wrong.

| | 36 jobs without large state | 40 graph and regrouping jobs | all 76 | goal |
|---|--:|--:|--:|--:|
| every pass is parallel | 34 | 37 | 71 (93%) | |
| and 3 times faster on 8 cores | **33 (92%)** | 23 (58%) | 56 (74%) | 90% |
| the same, on 9 million records alone | 30 | 22 | 52 (68%) | |
| native code | 36 | 39 | **75 (99%)** | 75% |

**The goal is met without large state, and missed with it.** Of the 14 large-state jobs that are parallel but gain too little, ten gain
2.3 to 2.9 times. Union-find, in two jobs, is only partly parallel.

One pair of batches is a small sample: without large state, the last four pairs scored 94, 89, 81 and 92%.
Eight ratios were over 8, so something slowed some one-core runs, and that flatters them. "Native" includes calls out to CPython's
library; [performance](#against-cpython) compares it with CPython.

## Random programs

The [generators](../docs/internals/passes.md#tests) in `tests/differential` write jobs that mix every class of state with aliasing, NaN, -0.0, None, big ints, ties,
deletions and exceptions. Each runs in both engines against CPython. A job that falls back to plain Python passes trivially, so the table says how many were split.

| generator | jobs | parallel | partly | sequential | wrong when run |
|---|--:|--:|--:|--:|--:|
| `random_programs.py`, seeds from 1,000,000, on early builds | 1,000,000 | 684,955 | 251,679 | 63,363 | 3 |
| the same, seeds from 90,000,000 | 33,550 | 27,170 | 4,267 | 2,113 | 0 |

Ten other generators, of held collections, views, searches and more, ran 67,925 jobs for release 0.1. `random_classes.py`, which uses the job's own classes with
special methods, found 32 wrong or crashed jobs in its first 62,000, and none in 9,000 after the fixes. Every fault that they found is fixed and has a test.
Each new generator has found some, so others are likely to remain, most of all in unusual classes.
