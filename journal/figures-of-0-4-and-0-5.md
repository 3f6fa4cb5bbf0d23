# The figures of releases 0.4 and 0.5

These are the manual's three pages of figures as they stood before release 0.6, and its table of waits during faults. [The manual](../docs/figures.md) has the current ones.

## Performance

These figures are of release 0.4 (171f2709).
On jobs that nobody had tuned to, the three mixes run at **1.3 to 2.3 times DuckDB's rate** (target 2). Alone, those jobs run at half its speed (target 1.5 times).
[Scale](#separate-machines) has the figures for separate machines.

### With 300 users

16 cores of an AMD EPYC, with 3 nodes, 20 million records and 40 jobs in flight. The two releases took turns. Figures are jobs a second, as the median and range of three runs, and then the median interactive p99.
The wide set's come from `bench/compare_wide.py --batch batch6`, and the fixed mix's from `bench/run.py --ingest 4000`.

| mix | 0.4 | 0.3 | DuckDB |
|---|--:|--:|--:|
| everyday | 37.2 (36.2-37.4), 2.9 s | 14.3 (14.2-55.1), 15.4 s | 21.6 (18.9-23.4), 13.9 s |
| incident | 42.6 (41.2-43.2), 2.9 s | 17.7 (17.6-58.8), 12.0 s | 18.5 (15.7-19.8), 12.6 s |
| month end | 17.5 (16.7-17.8), 5.0 s | 8.6 (8.4-10.4), 17.8 s | 13.7 (12.4-13.9), 12.4 s |
| fixed, with 4,000 records written a second | 107 (98-111), 0.85 s | 43 (39-45), 3.2 s | |

Why one run of 0.3 was so much faster than its others is not known. The mixes take 35 to 65 ns a record (target 12), and 11 to 23 of 58 jobs are over 3 times slower than DuckDB's (target none).
The wide set's timed answers were not checked; on a million records, 120 of 120 are CPython's. The fixed mix's checked answers were exact.

[Timed in turn with 0.4](what-the-fixes-of-0-5-cost.md), a late build of 0.5 (d057b61f) ran the everyday mix at 101 jobs a second against 100, and the fixed mix at 111 against 108. The writes' p99 was 36 ms against 31.

### Other measures

These have been run only on [older builds](figures-of-0-1-and-0-2.md).

| what | command | target |
|---|---|---|
| each job of the fixed mix alone | `./dev compare --parts alone` | twice DuckDB's speed, and 100 times PySpark's; at most 1.5 times the C++'s time plus 3 ms |
| the fixed mix against DuckDB | `./dev compare --parts mix` | 5 times its rate, and a fifth of its p99 |
| small tables | `./dev compare --parts small`, `bench/fixed_costs.py` | 5 ms, and 50 ms for new source |
| a cold cache | `./dev compare --parts cold` | |
| against CPython | `bench/per_core.py` | 0.7 times its speed in the Python engine; no job over 1.5 times its time |
| each way in and out | `bench/interfaces.py --records 1000000` | |
| one analyst beside another's 100 heavy jobs | `bench/neighbours.py` | at most twice the p99 |

## Separate machines

On 498 one-core machines, an everyday mix that nobody had tuned to runs at **27 to 29 jobs a second with an interactive p99 of 7 to 9 s**, against targets of 50 and 2 s.
The fixed mix runs at 53 with 1.6 s, against 100 and 1 s. Writes miss their target too. No job or write failed, and no checked answer was wrong.
The targets are set for 1,000 machines, and this release has not run on so many.

The machines were virtual, with one AMD EPYC core and 4 GiB. Their speeds differ by up to a factor of two, and their traffic goes through tunnels that use the same core.
Each table had 622 million records in three copies, and was offered 124,500 more a second in batches of 500. There were 300 users, TLS and default settings.
**Each figure is one phase** of 15 to 30 s, [run](../docs/internals/benchmark.md#separate-machines) on 04bd5c20. The [journal](one-thousand-machines.md) has what was tried, and [earlier builds' figures](machines-before-0-4.md).

### Rates and waits

There are 40 jobs in flight unless a row says otherwise. The wide set's mixes are those of `batch6`, at first sight. Waits are in seconds, as p50 / p99.

| load | jobs/s | interactive | target rate, p99 | write, from sending | from when it was due |
|---|--:|--:|--:|--:|--:|
| everyday, first phase | 26.7 | 0.96 / 9.2 | 50, 2 | 0.047 / 0.18 | 0.048 / 5.7 |
| second | 27.0 | 0.86 / 7.8 | | 0.047 / 0.17 | 0.048 / 1.7 |
| third | 29.2 | 0.90 / 7.3 | | 0.047 / 0.38 | 0.052 / 4.1 |
| everyday, 10 arrivals a second | | 0.33 / 3.8 | 1 | 0.038 / 0.16 | 0.038 / 1.2 |
| incident | 19.4 | 1.2 / 14.9 | | 0.047 / 0.16 | 0.047 / 2.5 |
| month end | 16.2 | 1.5 / 9.9 | | 0.044 / 0.16 | 0.044 / 2.1 |
| fixed, all 11 jobs | 53.3 | 0.59 / 1.6 | 100, 1 | 0.043 / 0.33 | 0.046 / 1.6 |
| fixed, without `account_rank` | 67.9 | 0.56 / 1.3 | | 0.044 / 0.50 | 0.12 / 3.4 |
| the same, with 10,000 more records a second for one account | 63.3 | 0.62 / 1.4 | | 0.066 / 0.53 | 0.14 / 10.4 |
| fixed, 10 arrivals a second | | 0.35 / 1.2 | 0.2 to 0.6 | 0.036 / 0.19 | 0.036 / 0.37 |

The target for writes is a p99 of 0.05 s. Each writer sends ten batches a second in turn, so one that is slowed falls behind.
Under the fixed mix the leader withheld [credit](../docs/internals/store.md#credit), probably because both relays of one cell were slow.

### Where the time goes

This section is one run of `limits.toml` on 498 other such machines, with the write path and the splitter of 0.5. The [journal](where-the-time-goes.md) has the whole table and its method.
The everyday mix ran at 37 jobs a second, with an interactive p50 / p99 of 0.76 / 6.2 s. **Writes took 100 / 320 ms from sending**, and two of 25 writers fell 44 s behind. Each asked a holder of every range to vouch, which [only updates and loads now do](../docs/internals/store.md#writing) on such a cluster.

| a node's time for the mean job; 50 jobs a second allow 20 | ms |
|---|--:|
| pieces; the roofline of 5 to 9 ns a record would be 6 to 11 | 7 |
| the rest of the workers and drivers | 3 |
| the node itself: dealing rows, deltas, writes and its event loop | 5 |
| the tunnel, the kernel and time taken by the host | 6 |
| idle | 6 |

Half of a job's wait comes after nine in ten nodes have finished a round. The last node is nearly always one whose share was queued behind another job's, and the slowest 1% of jobs wait so in each of about 14 steps.

### Faults

The worst waits in seconds, in the 5 s before each fault and the 10 s or more after, under the fixed mix without `account_rank`. Nodes were killed or paused for 5 s, and cut off for about 5 to 12.
The target is 1 s added, and 2 s for the leader. **A paused relay misses it.**

| fault | job before | after | write before, from sending | after |
|---|--:|--:|--:|--:|
| a data node is killed | 1.8 | 2.2 | 2.6 | 0.6 |
| paused | 1.7 | 2.2 | 0.7 | 0.7 |
| cut off | 1.2 | 2.1 | 0.6 | 0.6 |
| a relay is killed | 1.7 | 2.1 | 0.6 | 0.7 |
| paused | 1.5 | 4.7 | 0.7 | 1.7 |
| cut off | 1.3 | 2.1 | 0.7 | 1.1 |
| the leader is killed | 2.1 | 3.6 | 1.1 | 1.5 |
| paused | 2.1 | 2.2 | 0.7 | 1.0 |
| cut off | 2.2 | 2.5 | 0.7 | 2.6 |

The faults came 15 s apart, and the first row's overlapped the last's. Meanwhile the cluster took as few as 86,000 records a second, so **writers fell up to 51 s behind**. Counted from when they were due, writes miss the target at every kill and pause.
Every range had three copies again within 14 s of the loss of a data node or a relay.

### Answers

| answers | compared with | exact |
|---|---|--:|
| the fixed mix's timed ones, of all 11 kinds; 13 met a fault | `exact_answers` | 21 of 21 |
| the everyday mix's timed ones, of six kinds | CPython, on all the records | 6 of 6 |
| each job of `batch6`, on 3 million records spread over the same nodes | CPython | 60 of 60 |
| the [history checker](../docs/internals/checking.md)'s reads and jobs, beside the first eight faults | its model | 7,077 of 7,077 |

`exact_answers` computes what a job must return at its snapshot, from the seed and the acknowledgements. It is sequential C++ that
shares only the generator's column buffers with the product, and a test compares it with CPython.

### More data than memory

12 such machines held 11.5 million records each, or about 4.5 GB of files. With writes, the fixed mix without `account_rank` ran at 9.2 jobs a second with a p99 of 7 s, which is no slower for each record than above.
Jobs read only a few columns, and those fit in memory. None of 1,071 jobs failed; their answers were not checked.

### In the simulator

[`simulate_scale`](../docs/internals/simulation.md#large-clusters) runs the real store on simulated nodes with default settings, and checks every job. It has no compaction, and is kinder than machines. Each figure is one seed and a few seconds, at 500 batches of 32 kB a second.
Waits are p50 / p99 in ms, and a write's runs from when it was due. The [journal](the-real-size.md) has the command.

| nodes | ranges | a message costs | writes | ten empty jobs a second |
|---|--:|--:|--:|--:|
| 1,000 of one core | 3,000 | 0.32 ms | 33 / 70 | |
| 1,000 | 50,000 | 0.032 ms | 14 / 20 | 18 / 20 |
| 2,000 | 100,000 | 0.032 ms | 14 / 20 | 23 / 27 |
| 8,000 | 400,000 | 0.032 ms | 15 / 20 | 53 / 72 |

In the last three rows all connections were open. A job on 8,000 nodes takes 136 ms if its node has none. **One-core nodes miss the writes' p99 of 50 ms,** as the log's members are 70 to 80% busy with messages.

| on 8,000 nodes | longest write, s |
|---|--:|
| the leader is killed | 0.7 |
| its link is slow | 1.2 |
| a relay's link is | 0.1 |
| another node's link is | 0.6 |

A long loss of a zone and a doubling have not been run at that size, and no more than 498 machines have run at all.
So keep to about 1,000 nodes, and set `--nodes` on [large machines](../docs/operations/sizing.md#large-machines) if you would have more.

## Coverage of unseen jobs

Of realistic jobs that the project has never seen, and that an engineer could split by hand, the goal is that
90% run in parallel and 75% as native code. A job counts as parallel only if every pass is, and if a job that
reads the whole table is at least 3 times faster on 8 cores than on one.

### Method

Each batch in `tests/unseen` has 40 jobs over three schemas. A model that had not seen the implementation wrote
them, and labelled each before it first ran: splittable, splittable with large state or a regrouping, or unsplittable.
The score is that of a batch before any fix for it, pooled over the last two batches. Half of those jobs have large state.

```sh
PYTHONHASHSEED=0 /usr/bin/python3 tests/unseen/score.py batch14 batch15 --copies 60 420
```

This checks each answer against CPython on 150,000 records and three nodes, once as it is and once with small collections
held. It then times each job on 9 million records and one node, with 8 cores and with one, taking the best of up to five
warm runs. A job that takes under half a second on one core is timed again on 63 million records, and that ratio counts.
A job that reads under half of the small table need not gain.

### Score

Batches 14 and 15 on 25afa199 (0.5), in one run without `--copies`. No answer was wrong. They are no longer unseen, and their gain on 8 cores was timed only on an [older build](figures-of-0-1-and-0-2.md#coverage-of-unseen-jobs), where the jobs with large state missed the goal.

| | 36 jobs without large state | 40 graph and regrouping jobs | all 76 |
|---|--:|--:|--:|
| every pass is parallel | 36 | 37 | 73 (96%) |
| native code, which may call CPython's library | 36 | 39 | 75 (99%) |

## Waits during faults on one machine

Seconds added to the worst job / write, with `bench/fault_waits.py --records 3000000 --rate 8`. Each is one run with `--users 1` on a shared
32-core AMD EPYC with a load average of 50 to 63, where the worst wait without a fault was 0.11 s.

| node | target | killed | paused | killed, `--cell-size 8` | paused, `--cell-size 8` |
|---|---|---|---|---|---|
| a data node | 1 | 0.01 / 0 | 0.27 / 0.02 | 0 / 0 | 0.48 / 0 |
| a client's contact | 1 | 0 / 0 | 0.82 / 0.83 | 0 / 0 | 0.15 / 0.84 |
| a relay | 1 | 0.02 / 0 | 0.84 / 0.83 | 0.06 / 0 | 0.49 / 0.83 |
| the log's leader | 2 | 0.42 / 0.49 | 0.93 / 1.21 | 0.94 / 0.59 | 0.95 / 1.26 |

A request that goes to a paused node waits 0.85 s before the client tries another; at this rate not
every pause catches a job that way. A job also loses the work that it had done there, so one that has
run for a second can lose more than the target. [Faults](#faults) has the same on separate machines.
