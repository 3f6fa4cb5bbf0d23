# Whose piece runs next

## The problem

With 40 jobs in flight the mean wait is fixed by throughput. The order of the queue decides only who
waits, and the targets ask for lookups at half the wait of scans, and for two passes to be no slower
than one.

## First version

A piece was due at its round's arrival plus eight times the round's work so far. That let short rounds
pass a round of several seconds, and passed its simulator test. In the real mix it was first come,
first served: a scan has 10 to 30 ms of work on a node, so it was due within 100 ms, and the queue was
300 ms deep. Every round waited the same, so a walk of three tiny rounds took twice as long as a scan.

## Options

- **Fair queueing between rounds** (reasoned about). Lookups pass, but each later round of a job
  starts at the back again.
- **Least service first** (reasoned about). Equal scans would all finish late together.
- **A lead for lookups, and seniority for a job's first rounds** (built). Both are capped at a second,
  so neither can starve a scan. Seniority stops after four rounds, or an iterative job would always
  be ahead.

## Figures

`./dev bench`, 10 million records, 5 nodes of 3 workers, 40 clients, one 20 s run each. The machine was
shared and overloaded, so compare within a column. Median waits in ms:

| job | before (65 jobs/s) | before, a busier run (25 jobs/s) | after (58 jobs/s) |
|---|---|---|---|
| reach (3 small rounds) | 631 | 1,671 | 123 |
| amount_histogram (1 round) | 333 | 946 | 596 |
| spend_by_category (2 rounds) | 644 | 1,761 | 704 |
| outliers (3 rounds) | 965 | 2,635 | 776 |

Single scans pay for it. The p99 of all interactive jobs did not improve (1,457 ms before, 1,729 after):
the job with the highest p99 was follow_the_money, whose time is spent in its driver and not in this queue.

## A line for long jobs

With 40 clients the p99 of all jobs was 11 s, against a mean wait of 1.2 s. It was `account_rank`: after its fourth round, each
went to the back of the queue.

| option | |
|---|---|
| Seniority for all rounds | only reasoned about. It is first come, first served by job, so a few iterations together would stop everything else |
| Due later by a multiple of the job's work so far | only reasoned about. Each long job then takes a fixed share, and a burst of seven takes nearly the whole node |
| **A second line, which gets a third of the time while both wait** | built. The third is a floor for long jobs, and a ceiling on what they cost short ones |

64 million records, 3 nodes on 8 threads, 40 clients, one 15 s run each, with the machine's other threads busy. Waits in ms:

| | jobs a second | p99 | interactive p50 / p99 | `account_rank`, median / worst | `reach`, median |
|---|--:|--:|--:|--:|--:|
| before | 22.6 | 10,363 | 1,422 / 3,791 | 9,377 / 18,231 | 443 |
| after | 23.7 | 5,469 | 1,466 / 3,130 | 4,891 / 5,985 | 833 |

Lookups pay. Seniority now reaches 3 s, so in a queue that is over a second deep, a scan's second round passes them. Giving
lookups a lead of 3 s as well failed two scheduling tests, whose scans are small enough to have part of a lead, and was dropped.

The lead used to shrink to nothing at 4 ms of work. Once scans took about that long on a one-core node, a cheap one passed a dear one
by most of a second, and on some nodes only. It now counts records too.

## Stopping at a `break`

A result says whether it ends in a stop that owes nothing to a guess. Holders and heads then cancel what lies past it, and cover
those keys with links that say "unread". Empty results would have been simpler, but a retried piece with other cuts need not stop at the same
record, and the keys would then have been lost without a sign. A stop under a guess cancels nothing: if the guess were wrong, the unread
pieces would be repaired one after another.

## By the job's age

Beside 40 month-end jobs of the wide set, a simple scan of 12 ms waited up to 5 s. Waits of probes in ms, as median / worst. 4 million records, 3 nodes on 4 cores of a busy
machine, one run of 20 s for each row:

| | one account | two simple scans | the mix's jobs a second |
|---|--:|--:|--:|
| before | 150 / 1,493 | 945 / 4,429; 1,081 / 5,022 | 10.9 |
| due by the job's age and work; a slot for lookups; long from 100 ms a worker | 33 / 228 | 3,517 / 7,007; 1,189 / 3,018 | 9.1 |
| long from 25 ms | 35 / 201 | 480 / 7,137; 641 / 1,743 | 9.3 |
| **and sizes and paces taken from a program's first piece** | 28 / 172 | 446 / 1,262; 573 / 1,385 | 8.9 |

The 7 s was not in this queue. I suspected the threads that merge and sort, and was wrong: the job was [held as a heavy one](memory-budget.md). A program's result was guessed at
48 bytes a record, and its first piece only halved the guess. Held, it ran no more pieces to learn from.

Long jobs pay: the mix's p99, which is one or two sequential jobs, went from 11.6 s to 17.4, and fewer jobs ended within the 20 s. The probes also ran two to three times as
often. Older long jobs therefore pass a short one for its first 0.3 s. Strict shares for each class of size were only reasoned about: with a fixed number of clients, they all
end up waiting in the one class that wants more than its share.

Once the mix's slowest jobs had been made quick, the same run gave 38 jobs a second with a p99 of 2.1 s. The one-account job's worst wait in 93 runs was 194 ms, and the scans' 1.4 s.

## Nearly first come, first served

The wide mixes' p99 with 40 clients was about DuckDB's, at five times the mean wait. Short jobs are over half of the jobs and a fifth of the work. Passing
after 0.3 s, they came straight back, so about 35 of the 40 clients were always waiting in the long line. With a fixed number of clients, whatever one
class does not wait, another does.

The machine was too busy to compare policies, so I first simulated one pool of 16 workers, with each job's measured work, rounds and serial time. The month-end mix, in seconds:

| a job yields by | short jobs pass after | p99 | short jobs' p50 / p99 | p99 if jobs cost half as much |
|---|--:|--:|--:|--:|
| 4 times its work (before) | 0.3 | 6.8 | 0.4 / 0.5 | 4.1 |
| nothing | never | 3.8 | 1.5 / 3.5 | 1.9 |
| nothing | 0.3 | 6.4 | 0.4 / 0.5 | 3.9 |
| **its work** | **1** | 5.2 | 1.1 / 1.2 | 2.1 |
| 4 times its work | 1.2 | 5.2 | 1.3 / 1.4 | 2.1 |

The patience decides nearly all, and the yield little. A second is what a simple scan's limit of 2 s leaves. Short jobs pay: their median wait under load is two to three times what it was.

Logging each piece on a real cluster showed what the model lacks:

- Calling jobs short up to 40 ms a worker put half of all work in the short line, and scans waited 2.3 s in it. It is 25 ms again.
- A job of 90 small rounds waited for a worker in each, and on a busy node a round of 45 ms was one piece. Brief pieces now start beside a running one that is due later
  (`overtaking`), and from the third round on a busy node shares a round among its workers. Stopping the younger worker with a signal was only reasoned about: it would
  keep its memory, and the simulator could not show it.

The benchmark's rate counted every job that ended in time. A system that leaves 35 heavy jobs unfinished gained up to a sixth by that in 30 s, so the first third of a run is no longer counted, for either system.

Long jobs' floor fell from a third to a fifth. They now pass by age, so the floor matters only while short jobs are overdue, and those come in bursts when a heavy job ends.

On the real cluster: the month-end mix on 20 million records, 3 nodes, 40 clients, 30 s, on 16 cores of which other work took two to four. Waits in ms:

| | cores that we had | jobs a second | p50 / p99 | p99 over the mean | one account, p99 | two simple scans, p99 |
|---|--:|--:|--:|--:|--:|--:|
| before, with the slower jobs of that build | 14.1 | 19.6 | 993 / 8,369 | 4.1 | 116 | 1,179; 3,325 |
| without `patient_short_jobs` and `overtaking` | 12.1 | 20.2 | 932 / 5,024 | 2.5 | 114 | 1,405; 3,962 |
| with both | 14.0 | 24.0 | 1,310 / 3,884 | 2.3 | 112 | 1,498; 2,879 |

So most of the gain since the first row came from jobs of many rounds being rewritten, and from the smaller yield. The two switches gave less than the model had, in one run each. The second scan
is near the line between short and long, and sometimes waits with the long jobs. In turn with DuckDB, twice, the p99 was 5.1 and 7.3 s against its 13.3 and 14.4, at the same rate. A third of that needs more throughput:
with 40 clients the mean wait alone was 2.2 s. The cores were idle for 2% of the time, and a job took 0.61 s of processor time against 0.51 alone.

The fixed mix, with and without both switches at once on the same cores, twice: interactive p99 998 and 964 ms against 947 and 1,066, at 108 and 132 jobs a second against 121 and 115.
