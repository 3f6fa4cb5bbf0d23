# The fixed costs of a job

**Problem.** The limit against hand-written C++ is 1.5 times its time plus 3 ms, and about 10 ms of each large job was not scanning.

Profiles were flat, so I drew timelines instead: `perf record -C` at 3 kHz, one character for each sample on each core.
`longest_decline_run` on 64 million records, three nodes and 8 threads took 42 ms:

| client and snapshot | driver | planning on the holders | scanning | tail with idle cores | repair round | driver and client |
|--:|--:|--:|--:|--:|--:|--:|
| 2.5 | 3 | 2 | 19 | 8 | 5.5 | 2 |

## Plans

Analysis was about a third of a driver's time. Parameters are fresh for each job, so a cache keyed by values never hits, and one that
ignores values is wrong wherever the analysis reads one.

| option | |
|---|---|
| List the places that read values, and key on what they read | only reasoned about. The next analysis to be written would silently break it |
| Plan with placeholder values | only reasoned about. It is wrong in the same way, and the real values must then be found in every copy |
| **Numbers that note being read, and that all copies share** | built. It costs one branch in `Value::number` |

A plan is reused if all that was read is equal, and its unread numbers are changed in place. Strs and the sizes of containers always count,
so the hops of a walk seldom hit.

The driver's processor time for a job on 10,000 records, in ms, in two runs before and three after, in turn. About 1 ms of each comes after the answer.

| | histogram | riskiest | velocity | unusual_amounts | longest_decline_run | reach |
|---|--:|--:|--:|--:|--:|--:|
| before | 2.4-2.6 | 2.8-3.3 | 3.6-3.9 | 3.5-4.4 | 3.5-3.8 | 3.5 |
| after | 1.9-2.4 | 2.1-2.7 | 2.1-2.6 | 2.0-2.7 | 1.6-1.9 | 3.2-3.5 |

## Repair rounds

Every job with per-key state repaired 35 of its 36 pieces. `presplit` cut at sampled keys, which are inside an account. It now
cuts where the account begins, as later splits always did, and only cuts in the hot account are repaired.

A loop that keeps `previous` and resets a count still repaired them all. Sending each piece's first records to the driver would also cover
loops that flush the old key's state, but would run job code in the driver that CPython might never reach. It was not built. The analysis now proves
the reset instead. Pieces fell from 71 to 36, and a round of one or two is left.

## Tails

The wait less the workers' processor time over 8, in ms. Two runs of each, in turn, each the median of 21, with other work on the machine:

| | most_declined | histogram | velocity | longest_decline_run |
|---|--:|--:|--:|--:|
| **3 workers a node, pieces of 3 ms** | 10.4, 13.9 | 10.1, 13.4 | 20.1, 22.2 | 8.3, 11.4 |
| pieces first where the program was slow before (cf0b034) | 11.1, 14.7 | 11.6, 14.9 | 24.0, 28.8 | 12.5, 9.9 |
| pieces of 1.5 ms | 10.6, 11.3 | 11.5, 9.5 | 18.1, 20.7 | 9.9, 9.8 |
| 4 workers a node (dd3d1ad) | 9.8, 9.6 | 9.1, 10.1 | 18.4, 17.1 | 11.2, 11.3 |

I had expected the hot account's piece to be the tail of `velocity`, as it often started last. Starting it first gained nothing: its node
has more work in all. Smaller pieces cost the nodes a third more processor time. Spare workers let the last node use the others' cores,
and won here, but lost on the mix: 30.9 and 32.2 jobs a second against 34.4 and 33.4, in turn. The mix matters more, so they went. Using
them only while a node has one round should get both, and was not built.

## The nodes

Three nodes spent 13 to 15 ms of processor time on a round over 300 ranges and 36 pieces. About 40% was for each range, mostly cache misses,
and 30% the kernel. Huge pages for the node's heap changed nothing (12.5 to 13.1 ms, against 12.7 to 13.3). A holder no longer starts a timer
for each range or reads statistics that skip nothing, and a worker is no longer woken when its result is taken. Those were about a sixth of
the profile, which is within the noise of the runs that were made.

**Left.** The client takes 1.8 ms between large jobs and 0.7 when its caches are warm; packing the function is only 0.03 of that. A view
still carries and encodes its own copy of the schema. Each wait for a worker costs three `epoll_ctl` calls.

## Over the wide set

Jobs used less processor time than DuckDB's and were still slower alone. To rank the causes I sampled the client and the cluster together at 2 kHz, and charged each half millisecond's idle cores
to whatever was running in it. Over 200 jobs, each counted alike, on 20 million records and 16 cores that other work also used:

| cores in use | a few workers alone | the driver | nodes' loops | nodes' other threads | the client | nothing |
|--:|--:|--:|--:|--:|--:|--:|
| 33% | 20% | 19% | 13% | 8% | 4% | 4% |

No function had over 2%, apart from compiled loops. The pictures showed kinds that the flat profile hid:

| kind | change | effect |
|---|---|---|
| A client took three nodes in turn, so three of a job's first four runs found no compiled source or plan, and on a small table no machine code | it keeps its jobs on one node | on 2,000 records, the second and third runs fell from 37 ms to 9 |
| A driver that had imported `zoneinfo`, `calendar`, `difflib` or `io` was thrown away, and a fresh one compiled the client's support module, about 8 ms | those are preloaded, and the zygote compiles that module | three jobs with time zones or calendars fell from 25-40 ms to 14-18 there |
| Two times in a job's parameters shared `timezone.utc`, so the client packed it twice | it is written by name | half of the sampled jobs packed twice, and none does |
| LLVM took over half of a first run on a small table | no optimising under 100,000 records (`quick_code`) | first runs of 135 jobs, by geometric mean: 65 and 58 ms without, 37 and 39 with. Later runs are the same |
| [Sorted lists of which a page is returned](large-results.md#heads-of-sorted-lists) | | |

Quick code is the same program with a mark in front, so no cache needed a notion of tiers. Running the Python engine while LLVM works was only reasoned about: receipts
would then say "python" for a loop that is native on any real table. A driver drops the mark once a round has taken 10 ms, as a loop with heavy inner loops can on few records.

**Smaller pieces lost again.** Scans end in a slope of idle cores, which I took for pieces that are too long. To compare under the same noise, the job's random id chose the rule. Geometric means of 20 jobs, twice:

| a piece's length, and most pieces a worker | wait, ms | processor time, ms |
|---|--:|--:|
| **3 ms, 4** | 69, 66 | 187, 171 |
| 1.2 ms, 8 | 78, 72 | 216, 198 |
| 0.6 ms, 12 | 84, 78 | 244, 222 |

A piece costs about half a millisecond, and more with a carry or a top-k, which start afresh in each. The cores were shared with other work, which favours the cheaper rule. Ten or sixteen
workers a node in place of six changed the best waits of 30 jobs by 0 and +8%.

**Left.** A compiled job on a small table takes 7 to 10 ms on that machine, against a target of 5: 1.3 to pack, 1.3 for HTTP in the client, 1 to rebuild and check the job, 1.2 to lower and replay, and
2 in nodes and wake-ups. About one job in thirty compiles again for fresh parameters, as when a list of keywords that is unrolled has another length.
