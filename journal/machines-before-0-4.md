# Figures on separate machines before 0.4

This is what the page on scale said before the [runs on 498 machines](one-thousand-machines.md).

The machines were virtual, with AMD EPYC cores and 4 GiB for each. Their speeds differ by up to a factor of two, and their traffic goes
through tunnels that use those same cores. There are about 1.25 million records for each core, in three copies, and nodes and clients use TLS. "Full" is 250 new records a second for each core, in batches of 250.
**Each figure is one run** of 10 to 45 s, so a p99 at 10 arrivals a second rests on 200 to 400 jobs. The targets are set for 1,000 machines.

## 64 and 320 machines of one core

Default settings, 300 users and full writes, with [`fleet`](#running-it). There are 40 jobs in flight unless a row says otherwise. On 320 machines a batch has 320 records for the fixed mix and 1,000 for the other.
Waits are in milliseconds, as p50 / p99. The everyday mix is `batch5`'s, which has been tuned to.

| mix | machines | jobs/s | interactive | write |
|---|--:|--:|--:|--:|
| fixed, all 11 jobs | 320 | 66.3 | 555 / 1,215 | 33 / 79 |
| fixed, without `account_rank` | 320 | 91.4 | 424 / 875 | 34 / 80 |
| everyday; two phases | 64 | 49.3, 48.5 | 746 / 4,171; 737 / 3,833 | 31 / 138; 27 / 92 |
| everyday; two phases | 320 | 17.2, 13.9 | 1,607 / 16,756; 1,657 / over 20,000 | 53 / 7,059; 44 / 272 |
| everyday, 10 arrivals a second | 320 | | 231 / 2,348 | 31 / 84 |

At the fixed mix's peak, a killed data node added 0.16 s to the worst wait, a paused relay nothing, and a killed leader 0.56 s. None of its 7,675 jobs failed, and the 22 answers that were checked are exact.

Of the everyday mix's 1,311 jobs on 320 machines, 11 passed their timeout of 20 s or were refused. Some of those machines had older processors, and writers were catching up in the first phase.
Its answers were checked only on 300,000 records, on one machine. The [journal](two-hundred-machines.md) says how the rows' builds differed.

The sections below were taken with one user, on release 0.2 unless they say otherwise.

## 128 machines of one core

The fixed mix with default settings, for 25 s a row, in turn, on a table just loaded. Milliseconds, as p50 / p99. None of 5,573 jobs and 6,400 writes failed.

| 40 in flight | jobs/s | a few accounts | one scan | per-account or two passes | whole graph | write |
|---|--:|--:|--:|--:|--:|--:|
| **target** | **100** | **p99 500** | **p99 1,000** | **p99 1,000** | **p99 20,000** | **p99 50** |
| no writes, without `account_rank` | 84 | 131 / 326 | 529 / 1,122 | 551 / 1,126 | | |
| full, without `account_rank` | 66 | 179 / 390 | 641 / 1,331 | 693 / 1,418 | | 30 / 111 |
| full, all 11 | 34 | 319 / 728 | 1,035 / 2,687 | 1,124 / 3,000 | 6,702 / 8,660 | 44 / 440 |

Those rows cover only the first 50 s of writes. The rest of this section, and [Faults](#faults), are of a slightly earlier build, without `account_rank`, on a table that writes had grown by about a fifth.

| load | jobs/s | a few accounts | one scan | per-account or two passes | write |
|---|--:|--:|--:|--:|--:|
| 10 arrivals a second, full | | 95 / 171 | 110 / 577 | 106 / 537 | 24 / 53 |
| 40 in flight, full, in the best of five phases | 55 | 176 / 686 | 834 / 1,563 | 840 / 1,486 | |
| the same in the worst | 39 | 153 / 338 | 789 / 7,558 | 830 / 7,695 | 27 / 73 |

In the worst phase most nodes were rewriting their ranges at once. The default `compaction_bytes_per_second` is more than one core can spare.

| role, in that phase | CPU, mean / most | in job code | in the node | messages a second |
|---|--:|--:|--:|--:|
| leader | 52% | 0 | 18 | 1,605 |
| relay | 65 / 83% | 12 | 30 | 615 |
| other | 76 / 93% | 39 | 25 | 199 |
| other, with no writes | 84 / 95% | 44 | 14 | 267 |

## Faults

The worst waits in seconds on those machines, in the 5 s before each fault and the 10 to 30 s after, with 40 in flight, full writes and no `account_rank`. The target is 1 s added, and 2 s for the leader.
Waits vary by half a second without a fault. None of 7,611 jobs and 27,264 writes failed. Network cuts were not run.

| fault | job before | after | write before | after |
|---|--:|--:|--:|--:|
| a relay is paused | 1.4 | 2.3 | 0.1 | 0.2 |
| the leader is killed | 1.4 | 1.7 | 0.1 | 0.6 |
| a head is paused | 1.5 | 1.9 | 0.1 | 1.0 |
| a data node is killed, and is back after 28 s | 1.6 | 2.4 | 0.2 | 0.7 |

Ten times the full write rate for 4 s, at 10 arrivals a second, slows the writers to 104,000 records a second. The jobs' p99 goes from 0.9 s to 1.1, and to 2.1 while writers catch up, which **misses the target of 1 s added** by 0.2.

## The wide set on 128 machines

The 126 jobs of the `tuning` batch, which have been tuned for, on 160 million records at the full write rate, with default settings. **Every mix misses its targets by a wide margin.**
Waits are in seconds, as p50 / p90. A job that ran out of time counts at its timeout, which is also every p99.

| load | target | jobs/s | small state | large state | timed out | timeout | write p50 / p99, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| each job alone | | | 0.4 / 1.2 | 1.2 / 10 | 7 of 126 | 10 | 24 / 94 |
| everyday, 10 arrivals a second | small-state p99 1 s | 3.5 | 22 / 45 | 44 / 60 | 28 of 412 | 60 | 38 / 865 |
| everyday, 40 in flight | 50 jobs/s, small-state p99 2 s | 5.3 | 3.7 / 10 | 12 / 30 | 13 of 200 | 30 | 33 / 341 |
| month-end, 40 in flight, with a data node killed | no job fails, one-scan p99 2 s | 3.4 | 3.9 / 15 | 17 / 27 | 5 of 114 | 30 | 33 / 365 |

- Ten arrivals a second is more than the cluster can do, so those waits grow for as long as the load lasts.
- No node died by itself, no write failed, and no job failed before its timeout.
- The kill took the worst write from 0.65 s to 0.75. The node was started again after 12 s, and every range had three copies after 14.
- The incident mix and other cluster sizes were not run. The [journal](separate-machines.md#the-wide-set-on-128-machines) names the slow jobs.

## 16 machines of 8 cores

The same records and cores, just after the load, while ranges were still splitting. **They do less than 128 of one core.** Each node's event loop is full, with the planning and opening of about 150 ranges for every job, while half of the cores are idle.

| load | jobs/s | interactive p50 / p99, ms | records written a second |
|---|--:|--:|--:|
| 40 in flight, no writes | 58 to 81 | 688 / 1,582 in the slower phase | |
| 40 in flight, full (32,000) | 26 | 1,331 / 3,740 | 18,000 |
| 10 arrivals a second, 250,000 offered in batches of 1,000 | | 828 / 1,972 | 179,000 |

## Waits on 990 machines

The figures from here to [Answers](#answers) are of earlier builds. This one had one relay a cell and no credit, `election_timeout=3s` and batches of 1,000. "Light" is 3.9 new records a second for each node. Milliseconds, as p50 / p99:

| load | jobs/s | a few accounts | one scan | per-account or two passes | whole graph | write |
|---|--:|--:|--:|--:|--:|--:|
| **10 arrivals a second: target** | | **50 / 200** | **120 / 400** | **200 / 600** | **3,000 / 10,000** | **p99 50** |
| light | | 127 / 351 | 218 / 1,220 | 452 / 2,446 | | 50 / 119 |
| full | | 189 / 433 | 325 / 1,705 | 532 / 3,802 | | 62 / 390 |
| full, all 11 | | 289 / 1,196 | 541 / 2,604 | 963 / 4,780 | 27,913 / 62,585 | 3,561 / 34,752 |
| **40 in flight: target** | **100** | **p99 500** | **p99 1,000** | **p99 1,000** | **p99 20,000** | **p99 50** |
| light | 41 | 192 / 756 | 674 / 2,233 | 1,208 / 6,082 | | 53 / 161 |
| full | 37 | 282 / 893 | 737 / 2,571 | 1,321 / 7,233 | | 270 / 1,972 |
| full, all 11 | 22 | 348 / 1,834 | 1,133 / 3,851 | 1,476 / 8,848 | 28,684 / 43,326 | 65 / 12,137 |

- A scan's p50 grows five times from 32 nodes to 990, where the target allows two. Planning it takes 10 ms there (target 5).
- A write's wait counts from when it was due, and each writer sends ten a second in turn, so one that is slowed falls behind. Counted from
  sending, writes took 84 / 275 ms at peak.
- The worst job's wait rose from 3.1 to 6.9 s when a data node was killed, from 2.1 to 8.1 when a relay was paused, and from 4.2 to 12.6 when the leader was killed.

![Each job and write on 990 nodes, with faults in red](images/1000-nodes.png)

### Where the time goes on 990 nodes

With 40 in flight at the full write rate, the slowest 1% spend 6.7 of their 6.9 s in passes, and take 31 rounds on average.

| cause | what shows it |
|---|---|
| `velocity` on the hot account, whose 25 million records lie in one cell | 16 rounds on average, against 2 on 128 nodes. Without that job the p99 is 2.6 s, and not 6.3 |
| one cell sets the pace, presumably that one | its nodes use 77% of their cores, and those of the other 30 cells 46 to 55% |
| a float sum's first round brings the driver a result for each piece | `spend_by_category` takes 700 ms at 10 arrivals a second, and `amount_histogram` 190 |

Today's build repairs such a window in [two or three rounds](repair-rounds.md), and heads condense float sums. Both have been timed on one machine only, where the second gained nothing.

| role | CPU, mean / most | in job code | in the node | messages a second | connections |
|---|--:|--:|--:|--:|--:|
| leader | 84% | 0 | 21 | 1,327 | 990 |
| relay | 49 / 66% | 1 | 21 | 522 | 105 |
| other | 51 / 86% | 28 | 10 | 135 | 75 |

The rest is tunnels and the kernel.

## Starting and loading 1,000 nodes

**With default settings, the log of `ea46149` collapsed** when 990 nodes joined within 10 s, and again when they all staged a bulk load. Its leader
was saturated, `status` reported no leader, and the load had not finished after ten minutes.
With `election_timeout=3s`, 20 joins a second and pages of 125 MB, it took under three minutes from the first node to a loaded table.

On 128 nodes, defaults work with all nodes at once, and that takes under a minute.

## Skew, growth and a long run

| what | nodes | result |
|---|--:|---|
| with the hot account / without | 32 | one job at a time: p50 41 / 36 ms (target 1.25 times). The busiest node did 1.1 times the mean work (target 1.3). It was not compared on 990, where it plainly costs more |
| one range 50 times the median | | **not run on separate machines**; see [below](#on-one-machine) and [jobs](../docs/internals/jobs.md#planning) |
| 15 nodes join at peak | 62 | data had moved after 45 s. Meanwhile 29 jobs a second, from 42 |
| a cold start, with empty page caches | 32 | jobs of the first 5 s took up to 2.1 s (`account_rank` 3.1), and later ones as long as usual |
| 30 minutes at peak, all 11 jobs | 32 | 26 to 47 jobs a second by the minute, and 37 on average; p99 2.2 s, and 0.5 s for writes. None of 67,800 jobs failed. The log kept under 800 untrimmed epochs, and nodes grew to 250 MB |

![30 minutes on 32 nodes](images/32-nodes-30-minutes.png)

## Answers

`exact_answers` computes what a job must return at its snapshot, from the seed and the acknowledgements. It is sequential C++ that
shares only the generator's column buffers with the product, and a test compares it with CPython. The [history checker](../docs/internals/checking.md) ran beside the load.

| nodes | answers that were exact, of all 11 kinds | of those, during or just after a fault | history checker |
|--:|--:|--:|---|
| 990 | 22 of 22 | 16 | no violation in 985 reads |
| 128 | 42 of 42 | 30 | no violation in 2,462 reads |
| 16 of 8 cores, with two relays and credit | 21 of 21 | 10 | not run |

The first two rows are of earlier builds. The fixed mix's answers in the first table for 128 machines were not checked.
Of the wide set, six small-state jobs run alone under full writes were checked against CPython, and all were exact. No answer from its mixes was checked.

## In the simulator

[`simulate_scale`](../docs/internals/simulation.md#large-clusters) runs the real store on simulated one-core nodes with default settings, and checks every job. It has no compaction, and
is kinder than machines: where they gave 34 s for an earlier build's jobs in a burst, it gave 7. Each figure is one seed.

`simulate_scale 1000 load both kill-leader pause-relay slow-relay --batches 250 --patience 2` has 10 scans and 250 batches a second. That is the full number of batches, but each has 4 kB in place of 630.
All nodes join in 8.9 s, and stage a load of 2,000 pages in 2.8.

| 1,000 nodes, in seconds | longest write | longest job |
|---|--:|--:|
| the first 4 s, while connections are made | 0.6 | 0.7 |
| the leader is killed | 0.9 | 1.0 |
| a relay is paused | 0.2 | 0.5 |
| a relay has an eighth of its speed | 0.8 | 0.5 |

With 2,000 nodes, writes wait up to 1.6 s in the first 4 s and 0.35 s after that, but **13 s when the leader is killed**, as every node then has the new one confirm its history. So keep to about 1,000 nodes, and set `--nodes` on [large machines](../docs/operations/sizing.md#large-machines) if you would have more.
The leader's work at rest grows with the cells, and takes half of its core at 2,000. 8,000 nodes join, in 10 s, if messages cost a tenth as much (`--slowness 0.1`). Nothing else has been run on so many.

| role, in those first 4 s | messages sent a second | peers | share of its core |
|---|--:|--:|--:|
| leader | 1,461 | 71 | 81% |
| follower | 532 | 39 | 38% |
| relay | 410 | 161 | 39% |
| other | 34 | 35 | 5% |

## On one machine

Real processes of an earlier build, on 8 threads of a shared AMD EPYC machine with one disk. There are 72 nodes with TLS and one worker each,
30,000 records a node, and 10 jobs a second without `account_rank`. Milliseconds, as p50 / p99:

| `hot.toml` | job | write |
|---|--:|--:|
| before | 36 / 121 | 11 / 15 |
| while one account takes 500,000 records in 50 s, or 78 times the mean range | 59 / 871 | 10 / 353 |
| after | 42 / 156 | 10 / 15 |

The balancer splits the range as it grows: the run began with 339 ranges and ended with 417. No job or write failed, and the 10 checked answers were exact.

`bench/many_nodes.py --nodes 1000 --jobs 0 --rounds 5` starts **1,000 processes with default settings**, without TLS, on the same threads. They served after 7.1 s.
One client's writes across all keys had a median of 14 ms, and a scan was exact.

## From here to 2,000 machines

This is arithmetic, for 2,000 machines of 32 cores in 63 cells, 80 billion records and 250,000 more a second. The first three rows fill first.

| what | reckoning | outcome |
|---|---|---|
| a window on a hot account | 2% of the table is 1.6 billion records, and a day's window 4.4 million: longer than a piece | **one lane must run through a whole window**, and windows reach the driver about once a piece |
| a float sum by group | 10 kB from each of at least 64,000 pieces, to one driver | **640 MB a job**, from about 20 here |
| the node's one thread | 10% of a core for 37 jobs a second on 6 ranges; a large machine has 200 | **full**, as on [16 machines of 8 cores](#16-machines-of-8-cores) |
| job processor time | 6 to 7.5 ms of each core, and `account_rank` adds about as much to the mean | 130 to 170 jobs a second without it, and 65 to 85 with it |
| the log | steady messages do not grow, and its members get whole cores | enough; starts and bulk loads rely on relays and sponsors |
| the leader's thread | measured by `build/bin/leader_bench` at 400,000 ranges: 7 ms for a round of heartbeats, 2 ms for a trim, 16 ms for a balancer's plan | 2% busy. The plan takes 2 s on another thread |
| a relay | 4,000 records a second to three holders | 3 MB/s, half of what a one-core relay carried here |
| layout changes | 20,000 ÷ 2,000 = 10 a second; a machine holds about 600 replicas | **60 s and more** to repair one machine, before copying 16 GB |
| disk | 130 bytes for each copy of a record | 16 GB a machine, which doubles in under four days at the full rate |
