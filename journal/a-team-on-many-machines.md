# A team's code on many machines

## The question

Since [the last table](where-the-time-goes.md), wide writes no longer vouch, pieces deal their own rows, and large tables get a pilot before their first round. One machine is too small to get a pilot or cells of its own accord, and the simulator has no real pieces.
So: on the same 498 machines, did writes come back to their floor, and did the jobs' rate and tail move? And what holds back a team's code (`batch7`) there, which has never left one machine?

## The run

It ran 24ebebfa, before this round's second stretch of work on speed, on 498 virtual machines of one core: 622 million records, 124,500 more a second, 300 users, 40 jobs in flight, TLS and default settings. The plan is `bench/fleet/plans/team.toml`.
The machines are not those of the last table, their speeds differ by up to a factor of two, and each figure is **one phase** of 35 or 50 s. The three jobs of `batch7` that run in the driver were left out, as they could only have timed out.
It cost 117 core-hours, half of them for starting the machines.

| everyday mix | `batch6`, last table | `batch6` | `batch7` | the limit |
|---|--:|--:|--:|---|
| jobs a second | 37.2 | 29.7 | **3.1** | 89 to 160, at 5 to 9 ns a record |
| interactive wait, p50 / p99, s | 0.76 / 6.2 | 0.88 / 9.3 | 4.1 / none: timeouts | a mean of 0.25 to 0.45 |
| pieces' ms on a node, for a job that ended | 7.0 | 10.7 | 61 | 6 to 11 |
| a write from when it was due, p50 / p99, ms | 4,000 / 21,700 | 43 / 200 | 30 / 237 | about 10 |
| **a job at random, mean ms** | 802 | 1,482 | 11,538 | |
| until half of a round's nodes had finished | 127 | 150 | 289 | |
| from half to 90% | 132 | 144 | 169 | |
| **from 90% to the last** | 418 | 945 | **10,851** | |
| before, between and after rounds | 126 | 242 | 228 | |
| **a wide round, p50 / worst, ms** | | | | |
| half had finished | 44 / 779 | 36 / 450 | 56 / 833 | |
| 90% had | 109 / 1,250 | 98 / 713 | 101 / 1,288 | |
| the last had | 342 / 1,835 | 320 / 5,070 | 958 / 26,507 | |
| **a node in such a round, until 90%, mean ms** | | | | |
| no order yet; queued | 8; 86 | 10; 58 | 12; 53 | |
| computing; sharing its core; finished | 5; 12; 93 | 8; 12; 72 | 18; 19; 78 | |
| **the last node's excess, mean ms** | | | | |
| queued | 383 | 561 | 3,453 | |
| sharing its core | 35 | 66 | 4,231 | |
| a late order, more records or a slower processor | 25 | 17 | 44 | |
| **a machine's time, %** | | | | |
| workers and drivers | 37 | 40 | 35 | |
| the node; the tunnel and kernel; the host | 19; 15; 7 | 16; 12; 5 | 13; 11; 5 | |
| the disk; idle | 0.1; 21 | 0.1; 27 | 0.1; 36 | |

Three timed answers, of `latency_bands` and `noisy_subnets`, were compared with CPython's on all the records, and were exact. No write of 47,808 failed. 31 of 3,205 jobs did, and all of the ten whose errors I read were timeouts of `batch7`'s.
A killed data node, which was also a relay, added 2.7 s to the worst job. In the phase with a paused relay the worst job took 24 s, and in that with a paused leader one timed out. Such waits also occur without faults, so this run cannot say what a fault adds. Writes waited 0.3, 0.4 and 1.0 s at worst.

## What it says

1. **Writes keep up again.** No writer fell behind. Alone they take 36 / 261 ms, so the p99 is still five times its target. The log's leader is 80% busy, with 1,100 messages a second for 250 batches, and a relay's own thread takes a quarter to a third of its core.
2. **Light jobs gained nothing that one phase can show.** Their rate is lower and their pieces dearer, on other machines and with other draws. I cannot tell that from a regression. The p99 is one event: a job sent every node a large set, which took each 0.2 to 0.6 s to read. On two nodes whose workers had little of their core that became 5 s, and every round waited.
3. **A team's code is six times dearer for each record,** and the true mean is higher, as the dearest runs timed out. One job that the Python engine runs, `channel_health`, is a third of it. Two jobs spent 17 and 19 s in the driver. No scheduling can mend that, so compiled code and the driver come first.
4. **Three nodes were the whole tail of `batch7`.** They hold the hot account's last range, which takes a twentieth of all writes, and whose records all pass a filter for recent days. They had no idle time while the others had 36%, and were last in every slow round that I looked at.
   The balancer split that range and began to scatter it within the phase, at three moves at a time, from nodes with no time to send.

I then gave three local nodes that range's 6,200 records a second. A scan's processor time rose from 44 to about 80 ms within a minute, and after two minutes a new delta no longer fitted in memory, as on the machines. A delta is made afresh whenever flushes have added 16,384 records in solid blocks, and I take that for the cause.
That test also gave each node all 250 batches a second, which the machines share, so its fall in rate (18 to 2 a second) overstates the harm.

**Not built: weighing a range by what its writes cost.** The balancer prices them at ten seconds of growth, which is about a twentieth of their cost on a one-core node. But a table with rising keys moves its tail at every split, and each new holder would then shed several ranges. At best it would gain the 36% that the other nodes stood idle.

## Wrong guesses

- That the hot account's ranges had not yet been scattered after the load. 69 had been, before the first job.
- That vouching had cost jobs an eighth of their rate, and that they would get it back. If they did, it is lost in the noise.
