# Where the time goes

## The question

Release 0.5 has not run on separate machines, and its writes ask a holder of every range to vouch. Earlier runs counted processor time, but never saw when each node finished a round.
At the full size, are machines busy, is it the tail, or do they wait? One machine cannot say, as a tail is the slowest of hundreds of queues, and the simulator has no real pieces or shuffles.

## The run

1,000 machines were refused, and 500 were the most to be had. So it ran on **498 virtual machines of one core**, with 622 million records, 124,500 more a second offered, 300 users, TLS and default settings.
Two machines of 8 cores were the clients. The build was 0.5 with the first fixes after it, before any work on speed. The plan is `bench/fleet/plans/limits.toml`, and the jobs are `batch6`, which has been read but not tuned to.
The machines' speeds differ by up to a factor of two, and their traffic goes through tunnels that use the same core. Each figure is **one phase of 25 or 40 s**. None of 4,555 jobs and 35,442 writes failed.
Three timed answers, of three jobs under writes, were compared with CPython's on all the records, and were exact. Each takes a core over half an hour.

Nodes now keep three moments of each share: its arrival, its first piece and its answer. After a phase, the clients ask for those of some jobs that ended in its last 10 s (`bench/fleet/tails.py`), so asking costs the phase nothing.
"Slow" below is the slowest such job of each of the 14 client processes, which is about the slowest 4%. Clocks were corrected by 6 ms in the median, and 82 at most.

## The table

| 40 in flight | everyday | month end | the limit, and how it is counted |
|---|--:|--:|---|
| jobs a second | 37.2 | 19.5 | 89 to 160: a node has 1.25 million records, and the roofline is 5 to 9 ns for each |
| interactive wait, p50 / p99, s | 0.76 / 6.2 | 1.26 / 12.1 | a mean of 0.25 to 0.45, which is 40 over that rate |
| a write from sending, p50 / p99, ms | 100 / 320 | 94 / 263 | about 10: eight hops of 1 ms, and two syncs |
| a write from when it was due, s | 4.0 / 21.7 | 6.1 / 38.3 | |
| **a job's wait by phase, mean ms: at random, slow** | 802, 3,536 | 1,761, 6,479 | |
| until its first round | 4, 20 | 6, 7 | |
| in rounds, until half of the nodes had finished | 127, 320 | 136, 352 | |
| from half to 90% | 132, 496 | 203, 629 | |
| **from 90% to the last: the long tail** | **418, 1,462** | **1,212, 2,893** | |
| between rounds: shuffles, merges and the driver | 40, 871 | 112, 2,245 | |
| after the last round | 82, 367 | 92, 352 | |
| **a round on 50 nodes or more, of jobs at random, p50 / worst, ms** | 35 rounds | 33 rounds | the median share computes for 5 ms |
| half had finished | 44 / 779 | 35 / 197 | |
| 90% had | 109 / 1,250 | 90 / 318 | |
| the last had | 342 / 1,835 | 300 / 4,300 | |
| **a node in such a round, until 90%, mean ms** | | | |
| it had no order yet | 8 | 7 | |
| its share was queued behind other jobs' pieces | 86 | 31 | |
| computing it | 5 | 5 | |
| begun, but other pieces, the node or the tunnel had the core | 12 | 11 | |
| finished, and waiting for the others | 93 | 54 | |
| **why the last was last: mean ms over the median node** | | | |
| its order came late | 23 | 49 | |
| **it was queued** | **383** | **401** | |
| it shared its core | 35 | 111 | |
| more records, or a slower processor | under 2 | under 2 | |
| **a machine's time through the whole phase** | | | |
| computing: workers and drivers | 36.6% | 36.4% | |
| computing and sending: the node, with TLS | 19.2% | 19.9% | |
| sending: the tunnel, and the kernel outside those processes | 15.4% | 15.2% | |
| taken by the host | 7.4% | 6.9% | |
| waiting for the disk | 0.1% | 0.1% | |
| idle | 21.3% | 21.5% | |

So the everyday mix is **2.4 to 4.3 times its limit**, and a write ten times. No fault was injected, and nothing had to wait for one.

| past the target's load | jobs a second | interactive p50 / p99, s | idle |
|---|--:|--:|--:|
| everyday, 120 in flight | 32.2 | 2.9 / 20.5 | 11% |
| everyday, 40 in flight, no writes | 34.0 | 0.72 / 6.9 | 22% |
| writes alone: 100 / 394 ms from sending, and 110,000 records a second | | | 80% |

| an everyday job's steps | jobs | p50 / p99, s |
|---|--:|--:|
| 0 or 1 | 973 | 0.49 / 2.4 |
| 2 or 3 | 314 | 1.1 / 3.0 |
| 4 to 6 | 140 | 1.7 / 6.2 |
| 7 to 12 | 70 | 2.7 / 8.4 |
| more | 31 | 4.7 / 13.3 |

## What it says

1. **The rate is set by busy machines.** A job takes 27 ms of each: 7.0 in pieces, 2.8 more in workers and drivers, 5.2 in the node, 4.1 in the tunnel and kernel, 2.0 for the host, and 5.7 idle. The pieces alone are within the roofline, so two thirds of the busy time is around them.
   Three times the jobs in flight halved the idle time and gave no more answers. So each node must be given less to do: shuffles send 4.3 of its 4.9 MB a second, and it resets a worker 37 times a second.
2. **The wait is set by the tail, and the tail is a queue.** Half of a usual job's wait comes after 90% of the nodes have finished. The last node had no more records and no slower processor. In 61 of 78 rounds it had waited for its worker, and it was a different one each time: 147 nodes were last in 246 rounds.
   A share's wait for its first piece is 5 ms in the median, 211 at the 90th percentile and 909 at the 99th. With hundreds of nodes, every round meets the 99th.
3. **The p99 is that tail times the steps.** Each step costs 0.3 to 0.5 s whatever it computes. The slowest 1% take 14 steps, and 94 ms of each node's workers against a mean of 7. Seven of those 16 runs were `merchants_losing_sales`, which has been respelled by hand to take 4 steps.
   Even jobs of one step have a p99 of 2.4 s, so fewer steps alone will not reach 2 s. The long pieces that fill the queues have to get cheaper too. [Five orders of queueing](one-thousand-machines.md#none-of-the-five-gained) only moved the wait to them.
4. **Writes wait for each other's coordination.** With no job running they are as slow as under 40, on machines that are 80% idle. Vouching is 175 of a plain node's 211 messages a second. 0.4, which did not vouch, took 47 ms on such machines. A writer that sends ten batches a second in turn cannot keep up at 100 ms, so two of the 25 fell 44 s behind.

The order of work follows: a write whose cost does not grow, then cheaper shuffles and fewer steps for the dearest jobs, then the fixed costs of a piece.

## Wrong guesses, and what is weak

- I expected slow machines to be the last ones, as their speeds differ twofold. They cost the tail under 2 ms.
- I expected the phase without writes to be the faster one. Its draw of jobs was dearer, at 9.9 ms of pieces each, and it came a minute after the load. One phase cannot show what writes cost jobs.
- 0.4 ran the same mix at 27 to 29 a second, on other machines, and its workers took 12 ms for a job. I do not take 37 for a gain.
- The first split of the last node's excess used the median share's time for a record. In nine rounds that share had no records, and the figures were nonsense. It now uses the round's mean.
- "Between rounds" is not divided into sending, dealing and the driver. It is a quarter to a third of a slow job's wait, so the next table should.
- Jobs that outlasted their phase were not sampled, so the very slowest are missing from the rows by phase. They are in the p99.
