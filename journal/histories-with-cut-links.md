# Histories with cut links, lazy collections and large shuffles

## The problem

Lazy collections, relays, streams, hash buckets and environments all read a snapshot again later, or keep state on nodes. The history checker's jobs reached few of them,
its table was too small to spill, and on one machine it could not cut a link. It now has 15 more jobs, `--settled-records`, and six kinds of cut.

| way to cut a link | |
|---|---|
| a proxy before each node | not built: on loopback it cannot tell which node is calling |
| **a network namespace for each node, with a false hardware address for the peer** | silent, one way if wanted, and it runs with TLS as a deployment does |

## Runs

Each took 2 to 4 minutes on four shared cores, with 30 or 100 users. *Large* is 300,000 settled records and `job_memory_bytes=48M`. None had a violation, or an ambiguous or undecided read.

| exchange | nodes | table | faults | batches | exact jobs | gets and scans | jobs begun again | spills | recalls |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| sorted | 5 | small | 18 | 2,382 | 329 | 3,029 | 2 | 0 | 512 |
| sorted | 5 | small | 25 | 2,245 | 350 | 2,183 | 8 | 0 | 608 |
| sorted | 6 | large | 0 | 2,688 | 804 | 3,410 | 0 | 8,797 | 891 |
| sorted | 14, in cells of 4 | small | 32 | 2,675 | 269 | 2,629 | 6 | 0 | 1,950 |
| buckets | 6 | large | 30 | 1,743 | 468 | 2,019 | 13 | 1,657 | 422 |
| buckets | 12, in cells of 4 | large | 0 | 2,026 | 483 | 2,893 | 0 | 2,205 | 2,007 |
| buckets | 5 | small | 23 | 3,623 | 489 | 3,561 | 6 | 0 | 641 |
| buckets | 12, in cells of 4 | large | 29 | 2,656 | 633 | 3,117 | 21 | 2,380 | 560 |

The last three columns are lower bounds, as a node counts from its start. Without faults no ping went unanswered and no job lost its state, so a busy node was not taken for silent at this size.
On 14 nodes, with a load of about 150 on the machine's 32 cores, 48 jobs of many kinds passed their timeout of 9 s.

A later run with saves on the large table reported 13 wrong answers. The fault was the checker's. I first blamed its abridging of long answers, which was only half of it:
it also read just one page of a saved table. Those pages were CPython's first entries in all 13, and it now reads on.

## Faults found by other means

**A range that was down was not named.** `test_two_replicas_cut_off_give_the_named_error_until_they_return` failed 7 of 40 runs at a load of 200, with "give it a longer one". In five, the client had spent 2.3 s or more of its 3 s on the paused nodes.
A range was named only to a job that had asked for its keys, and a driver can take longer than that to begin. Now a job that has read nothing is told of any range of its tables that is down.
The cost is that one which loops for ever before reading is told so too. `ARangeWithoutAMajorityIsNamedToAJobThatHasNotBegunToRead` forces it. The first test, unchanged, then passed 40 of 40, though at a load of only 30.

**SIGTERM to a founder ended its whole machine**, with status 0. The supervisor took any clean exit for a founding that could not be recorded, and now looks for the record.
A killed node or supervisor, a second supervisor, an emptied machine and two swapped folders lost none of 435 batches, and refused none.

**Overload refuses some lookups** (promise-72, open). A job is judged on arrival by its source, so a lookup shares the fate of its function's scans: 1 of 44 at five times the capacity.
Hashing the parameters too would end that, but fresh parameters would then never be judged on arrival, and [that gain](order-across-users.md) would be lost. It was not tried.
No job in that run timed out, those with long timeouts were all answered, and none was refused afterwards or after all nodes had been frozen for 4 s.

**Pacing held.** Eight writers sent rising keys in batches of 1 and 30 MB to nine nodes, while two holders were slowed and the leader was killed. 1,330 batches were whole, and the two that were refused were absent.
Writes to another table waited at most 0.6 s.

## The stall measure

[Excusing soft interrupts](bugs/test-7-a-stall-that-was-the-kernel-s.md) also excused those that other threads paid for while the node waited for its core. Beside a flood of loopback packets, ten spins of 70 ms in user code
read as 25 to 70 ms, and eight met the limit of 50. The excuse is now at most the thread's own time in the kernel, and they read as 60 to 70.
Even before that, 2 of the 40 runs at a load of 200 showed a stall of 60 ms, which was not traced.
