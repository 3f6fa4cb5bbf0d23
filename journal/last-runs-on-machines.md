# The last runs of 0.6 on separate machines

## The questions

A lost zone, its return and slow nodes have run only in the simulator and on one machine, where all nodes share one page cache and one set of cores. In the simulator, writes nearly stop when a zone comes back.
Do writes and jobs go on through those faults on real machines, with right answers? About a hundred machines have several cells and can show that, early enough to mend it. That run uses `batch7`.

Then, on the final code and as many machines as can be had: what are the rate and the interactive p99 of the held-back `batch8`, against 50 a second and 2 s?

## On 96 machines, with faults

It ran dcc6d2c3 on 96 virtual machines of one core in three zones: 120 million records, 24,000 more a second, 300 users, 40 jobs in flight, TLS and default settings. The plan was `score.toml` with all 60 jobs of `batch7`, which had been tuned to, on 20 million records.
Each figure is one phase. It cost 23 core-hours.

| phase | jobs a second | interactive p50 / p99, s | writes' p50 / p99, ms | worst write, s |
|---|--:|--:|--:|--:|
| everyday, three times | 22.8, 17.8, 15.3 | 0.8 to 1.1 / 13, and twice none, as over 1% timed out | 19 / 85 to 107 | |
| 10 arrivals a second | | 0.30 / 8.4 | 17 / 55 | |
| a node is killed, paused, slow | 17, 18, 13 | | | 0.24, 0.74, 0.24 |
| a relay is | 15, 17, 15 | | | 0.16, 0.65, 0.13 |
| the leader is | 15, 15, 14 | | | 0.84, 0.62, **2.7** |
| a zone is lost for 30 s | 9.6 | 1.8 / 28 | 23 / 200 | 0.50 |
| and is back | 13.0 | 1.6 / 20 | 21 / 843 | |

A slow node ran for 5 ms in every 40. All ranges had three copies 15 s after the zone was back. So **writes go on through a zone's loss and return** at this size, and only a slow leader misses the target of 2 s.
No write of 17,712 failed. Jobs' worst waits say nothing about the faults, since some time out in every phase.

The history checker ran beside all the faults, on a table of its own with one range. It found no violation in 2,014 acknowledged batches, 2,599 reads and 1,036 jobs. The timed answers were not checked.

66 of 5,677 jobs failed: 46 runs of `model_auc`, 9 each of `round_trips` and `central_accounts`, and 2 of `common_point_of_purchase`. Three passed `job_memory_bytes`, and the rest took over 30 s.

### The tail is now work that one process does alone

I then ran each job alone on the same cluster. Half of them took 0.21 s or less. These did not:

| job | its share of the mix | alone, s | why |
|---|--:|--:|---|
| `model_auc` | 0.7% | over 8 | it bisects one large sorted list for each item of another, so the first comes to the driver |
| `category_outliers` | 1.9% | 5.6 | a running variance for each category: 114 pieces hand the state on, one after another |
| `common_point_of_purchase` | 0.5% | 3.8 | 337 ns a record |
| `cross_border_corridors` | 1.4% | 2.5 | the pieces take 12 ns a record, and send the driver 57 MB of sums, on which it works for 1.7 s |
| `typical_ticket` | 0.9% | 1.5 | two medians for each country, in 52 steps |

Under load each takes two to eight times as long. Together they are over 5% of the runs, so they are the p99. **On 16 cores and 20 million records none of them stood out,** as this work grows with the table and not with a node's share of it.
A set of jobs that is tuned on one machine is therefore not tuned for many.

`category_outliers` follows the [cost model's limit](lanes-without-queues.md), which turns to a shuffle at about 230 million records. That limit weighs the mean wait, and the p99 would want it lower. I left it: by its own prices a shuffle of this one job would add a fifth to the cluster's load.

### The hot range, once more

[Before](a-team-on-many-machines.md), I blamed the remaking of deltas for the holders of the hot account's last range. I gave three one-core nodes that range's 6,200 records a second, beside `batch7`. The rate fell from 25 jobs a second to 16 at once, and to 11.5 after two minutes, when the table had grown by a fifth.
The profile was flat. The delta's writer had no function above 0.6% of the time, and the nodes' own threads had 30% in all. So that guess was wrong, or is no longer right, and I changed nothing.

## On 498 machines: the score

It ran 215ba878. No more than 500 machines could be had. The set-up was the same but for its size: 622 million records and 124,500 more a second. The jobs were all 60 of `batch8`, which nobody had read or tuned to, with a timeout of 30 s.
Each figure is one phase of 15 to 45 s, in this order. It cost 167 core-hours, of which a third went to starting the machines, and nine to a mistake in my script.

| phase | jobs a second | interactive p50 / p99, s | writes' p50 / p99, ms | worst write, s |
|---|--:|--:|--:|--:|
| everyday, three times | **18.9, 12.4, 13.6** | 1.6 / 17.8, 2.3 / 10.9, 1.4 / 14.5 | 32 / 176, 30 / 163, 28 / 135 | |
| 10 arrivals a second | 9.7 | 1.0 / none | 28 / 395 | |
| a node is killed, paused, slow | 8.8, 7.6, 5.9 | none | | 0.38, 1.2, 1.2 |
| a relay is | 5.6, 8.4, 9.8 | 1.6 to 1.9 / 22 to 30 | | 1.1, 1.3, 0.64 |
| the leader is | 7.4, 6.7, 7.2 | none | | 0.96, 0.80, **2.9** |
| a zone is lost for 30 s | 4.7 | 2.4 / none | 36 / 840 | 1.95 |
| and is back | 3.4 | 8.3 / 29 | **12,200 / 19,400** | |

"None" means that over 1% timed out. **The target of 50 jobs a second at 2 s is missed by far,** and so is the writes' p99 of 50 ms. Release 0.4 ran a lighter set at 27 to 29 with 7 to 9 s; no older build has run this one at this size.
64 of 3,540 jobs failed, 63 by their timeout. Ten of those were in the three everyday phases, where they were runs of `audit_sample`, `fit_challenger` and `round_trips`. No write of 91,728 failed. All ranges had three copies 38 s after the zone was started again.

### Where the time goes

| in the third everyday phase | |
|---|--:|
| pieces' ms on a node, for a job that ended (first 115 s) | 12.5 |
| a job at random, mean ms | 3,837 |
| until half of a round's nodes had finished | 363 |
| from half to 90% | 321 |
| **from 90% to the last** | **2,666** |
| before, between and after rounds | 487 |
| a machine's time, %: workers and drivers; the node; the tunnel and kernel; the host; idle | 27; 17; 10; 7; **39** |

The pieces are cheap enough for the target: 12.5 ms a node would allow 80 jobs a second. **Three nodes were last in half of the 107 traced rounds.** Three machines were 95 to 99% busy in the first and third phases, while the median was 60%. Their nodes' own threads took 27 to 38% of the core, against 12 to 16.
That is [the pattern of the hot account's last range](a-team-on-many-machines.md), which takes 6,200 records a second at this size, though I did not look up who held it this time. It would also explain why the rate fell all through the run: the range grows, and the table gained only 12 ranges in six minutes.
So the phases with faults cannot say what a fault adds to a job.

On 96 machines the same range takes a fifth of those writes, and did not show. **Choosing the small cluster hid the bottleneck that I already knew,** and I spent the time on serial work instead. On one machine I had measured the harm, a rate of less than half, and stopped at a flat profile.
What is left to try is placement, not speed: give the growing range's holders no other range and no share of others' scans, and let its finished parts leave at once.

### A zone's return

Writes went on while the zone was gone. When its 166 nodes started together, writers fell 19 s behind, and had caught up within a minute. On 96 machines they had not fallen behind.
Each writer sends its batches in turn, so waits from when they were due add up. The simulator has [a cause that fits](bugs/hang-1723-writes-wait-at-a-zone-that-returns.md), which I did not confirm here.

### Answers

- Each of the 60 jobs ran once more on 3 million records in 498 ranges, on the same nodes. All 60 answers were CPython's.
- Four timed answers of the first everyday phase, of four light jobs, were compared with CPython's on all 622 million records and the writes, and were exact. No timed answer from a phase with a fault was checked.
- The history checker ran beside the faults, with 1,982 acknowledged batches. 2,784 reads and jobs were exact, and none was wrong. Another 491 were ambiguous, as six writes' outcomes stayed undecided.
  **Its closing round did not finish, which it reports as two violations.** That round asks each node in turn, and its 90 s ran out at the 327th, with no call failed. So the last read of the whole table, which would have decided those writes, was not made.
