# Ordering jobs across users, and shedding load

## The problem

Jobs that took 0.5 s alone waited 19 s among 40 users. Nothing was slow: users had equal turns, so each of 40 got a fortieth of the workers, and 40 times 0.5 is 20.
Every rule that [shortens the tail](piece-queue.md) applied only within one user. For the same reason, 40 heavy jobs of 40 users, given half the time that they needed, all timed out.

The figures have two sources:

- **Simulated:** `tests/jobs/sharing_test.cpp`. Three nodes, and jobs that take 0, 10, 60 or 500 ms alone. A change of user costs nothing there.
- **Real:** the everyday mix of `batch2` and `batch3` through `bench/rig`, on 2 million records. Three nodes of one worker share four cores of a busy machine with the clients.
  Each figure is one run, of 15 s with 40 clients or of 45 s under overload. Answers were not checked in those runs.

## Who shares an order

| option | |
|---|---|
| equal turns (before) | a large job waits for all other users, all the time |
| one order for all | a newcomer waits behind a whole flood. Reasoned about only |
| finish first what would finish first under equal turns | it speeds up small jobs, and the large ones that set the p99 end as late as before. Reasoned about only |
| a job is due later by all that its user has had | a flood's clock falls behind by whatever others take, and then it goes first. Reasoned about only |
| a pool for users with few jobs | under overload most users have several, and are back to equal turns. Reasoned about only |
| **share groups: users with 1 to 3 jobs, 4 to 15, and so on** | one order within each, and a share for each of its users. A flood is a group by itself |

## How long a short job lets older ones pass

The p99 of all jobs in seconds, with 40 clients. Between the first row and the others, a change of user also became cheap, from 277 ms of processor time for each job to about 165.
So only the simulator shows the order's gain by itself.

| policy | simulated, 300 users | its scans | real, 300 users | its median | real, one user |
|---|--:|--:|--:|--:|--:|
| equal turns | 20.9 | 1.7 | 19.1 | 0.95 | 7.8 |
| groups; short jobs pass after 0.3 s | 7.4 | 1.0 | 9.3 | 1.0 | 11.9 |
| after 1 s | 6.5 | 1.0 | | | |
| **after 1.5 s** | 5.2 | 1.7 | 6.0, 5.9, 5.8 | 1.8, 1.7, 1.6 | 5.1 |
| after 4 s, which is nearly first come, first served | 4.0 | 3.4 | 3.5 | 2.1 | 5.7 |

The last row has the best p99, but a simple scan is to take at most 2 s in any mix. Short jobs pay for the gain: their wait under load is two to five times what it was.
So the patience is also at most 50 ms for each job that is present. A test had held a scan behind 30 endless iterations to 1.75 times its usual wait. No patience over about 0.3 s can meet that, and it now holds the scan to the patience.

Yielding by four times a job's work from its start, and a fifth in place of a third as the long jobs' floor, changed the simulated p99 by less than a seed does.
A heavy job is held behind another user's only if that is under 6 times as heavy. At 3, one of a burst of 40 finished in half the time, against 11 at 6 or 16.

Faults found on the way:

- **Nodes disagreed on size.** A scan that went to few holders was three times as large on each, and so counted as long. Orders now say how many even shares they are.
- **Nodes disagreed on age.** A job was dated by the arrival of its order, which came after compiling. Each node now keeps the least offset that it has seen from each other's clock.
  Jobs sent to different nodes at the very same instant are still ordered differently: 11 of such a burst finished, against 17 when they were 1 ms apart.
- **A flood was charged by prediction.** Its pieces took four times as long, and a third user's job took 2.6 s where its share gives 1.5. Overruns are now charged, and it takes 1.6 to 1.9.
  I first blamed overtaking. That could indeed keep a group's slots for good, and now waits its turn, but it was not the cause.

## Overload

Oldest first, each job starts just before its timeout. A backlog in seconds would miss later rounds and drivers, so the forecast counts jobs: those ahead, over the pace at which such jobs leave.

Simulated, at twice the capacity. "Useful" is the share of the workers' time that went to jobs that were answered. The first two rows count it by jobs sent in the second half, which is noisier.

| policy | 9 nodes, timeout 10 s: useful | refused early / late, or timed out | 3 nodes, 30 s: useful | early / late | lookups' p99 |
|---|--:|--:|--:|--:|--:|
| equal turns, no refusals | 0.70 | 0 / 170 | 0.65 | 0 / 471 | 23 s |
| groups; refuse whatever seems not to fit | 0.67 | 9 / 215 | 0.89 | 116 / 337 | 21 ms |
| and newcomers need twice the forecast, and the pace counts only jobs that queued | 0.75 | 246 / 42 | 0.90 | 725 / 0 | 20 ms |
| the same with three times | 0.72 | 272 / 44 | 0.90 | 758 / 0 | 17 ms |
| **twice, and code that always queues is judged on arrival** | 0.89 | 278 / 41 | 0.92 | 615 / 0 | 5 ms |

- Lookups had waited for a place among `running_jobs`, as only a user's own jobs gave way to new ones.
- The pace was at first twice too high. Short jobs that passed the queue, and jobs that had queued on another node, counted as having come through it.
- Held jobs leave far more slowly than light ones, so they have a second forecast of their own.

On real processes, with 40 arrivals a second, a timeout of 15 s and 300 users:

| | jobs a second with 40 clients | under overload | refused | median time to a refusal | timed out | one-account job, p99 |
|---|--:|--:|--:|--:|--:|--:|
| judged after standing for 2 s | 19.4 | 9.4 | 1,168 | 3.0 s | 30 | 1.31 s |
| **and on arrival** (`refusals_on_arrival`) | 18.2 | 19.0 | 821 | 0.2 s | 28 | 0.37 s |

The simulator had hidden the first row's loss: a refused job had already cost about 55 ms in its driver and the compiler, a third of a whole job on so small a table.
An overload of code that never repeats would still pay that. Whether a job is a lookup is not known before its driver has run, so refusing all on arrival would refuse lookups too.

## A leak for each job

The sanitizers found 152 bytes lost for every job. The refusal was written `throw error(co_await ...)`. The exception is allocated before its operand is evaluated, and a job that ends in time cancels that wait, so it was never freed.
The wait now comes first. No other `throw` has a `co_await` in it.

## The rules as of 0.6

- A job is long if it takes over 25 ms of each worker. While both kinds wait, a group's long jobs together keep a third of the time, so that they do not starve. They get no more once a short one is overdue.
- A brief piece starts beside a running one of its group that is due later, so an old job does not wait for a worker in each round.
- A **lookup** is a round of up to 50,000 records and 2 ms. For every four workers, one more may run lookups, so they wait for no other piece.
- Work is cut to about `longest_piece_time`, since a running piece is not interrupted. A program that is new to the node is taken to be slow.
- A piece that overruns by far gives up its place and runs on beside
  the others until its job's timeout. Their number is bounded.

A job that has stood still in a queue for 2 s is judged by the number of older jobs ahead of it, and the pace at which such jobs have been leaving (`jobs/scheduling/load_shedder.h`).
If it would not reach the head with a tenth of its timeout to spare, it fails with `LimitExceeded`: "the cluster is overloaded", with the length of the queue.

- A job that comes while others are being refused needs time for twice the forecast, which keeps the queue at about half of the timeout.
- It is judged on arrival, before it has a driver, if its code has had to queue each time since the refusals began, with the same table and parameters.
- A queue that hardly any job still joins, as after a burst, gets a far more hopeful forecast.
- Lookups pass the queue, even if their function's scans are refused. Another share group's queue does not count.
- A node judges by its own queues. It refuses nothing before it has seen four jobs through, and jobs with a timeout under 2 s only on arrival.
