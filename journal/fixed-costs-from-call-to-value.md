# A job's fixed costs, from the call to the value

**Problem.** A job should cost 5 ms of processor time before it reads anything, and a look-up should answer in 5, with fresh parameters and 300 users taking turns.
New source should answer in 50. [The earlier entry](fixed-costs.md) had one user, 11 jobs, and a client that packed in 0.03 ms.

**Both figures of 5 ms are missed: 6.3 to 6.9 ms of the cluster's time for one user, and 14 for 300.** New source takes 42 to 46 ms for one user, and 50 to 56 for 300.

All times are `bench/fixed_costs.py --batch batch4`: the median of 38 jobs on 2,000 records, three nodes without TLS on four cores. The machine had four or five runnable threads for each core.
So waits are too long, and so is processor time: each process starts with cold caches. Profiles are `perf record --call-graph dwarf`, and add about a fifth.

## Where it went

With 300 users, and a driver that is [reset](many-users.md) after each job, in ms:

| | at first | now |
|---|--:|--:|
| client: packing | 1.8 | 1.2 |
| client: HTTP and the result | 0.9 | 1.0 |
| node: reading the request's JSON | 0.4 | 0.1 |
| node: the audit record and its sync, which no job waits for | 0.4 | 0.3 |
| node: the snapshot, the round, the receipt, system calls and idling | about 4 | about 3.5 |
| driver: the support module | 11.4, or 1.0 from the node's cache of its code | 0.1 |
| driver: parsing, putting in hooks and compiling | 1.5 | the same |
| driver: comparing the rebuilt job with the client's | 0.4 | not profiled again |
| driver: lowering; planning | 0.9; 2.0 | 0.3 less together |
| driver: parameters, replay and pickling | 0.6 | the same |
| worker: loading the program and running its piece | 0.6 | the same |
| resetting the driver; the worker | 2.4; 1.7 | not changed here |

I had suspected the audit's sync, the snapshot and the caches' keys, and was wrong about all three. Over the 115 interactive jobs of `batch2` to `batch4`, a node compiled
in a job's first run there; in the 59 whose runs I read, fresh parameters seldom made it compile again. On a table of one range each node compiles for itself, as no round brings it the code.

## What each change gains by itself

| change | gain |
|---|---|
| **The client walks a tree once** (`nodes_in`), and asks its 45 questions about releases only of words that are there. Each submit had walked the function for relative imports, and each new function its whole file | packing 1.45 to 0.77 ms in a tight loop, and 1.8 to 1.25 between jobs. For new source 7.2 to 3.1. The requests of four batches are the same bytes, on 3.11 and 3.13 |
| **The support module is built in**, run once before any fork, and named by its digest. It was 31 of a request's 33 kB | the cluster's time 8.5 to 7.6 ms for one user, and 15.7 to 14.1 for 300 (one run each) |
| **Digests of the library skip a dict whose version is the same**; `IndexSet` has two inline words in place of a `small_vector`; a function without defaults is described in a word | together 7.6 to 6.6, and 14.1 to 12.7 (one run each). For one user 0.5 of that is the search for traces after the job |

All together, three runs of each in turn:

| ms | before | after |
|---|---|---|
| one user: the cluster's time | 7.8, 8.0, 8.5 | 6.6, 6.9, 6.3 |
| one user: the wait | 8.9, 9.4, 9.4 | 7.8, 7.8, 7.3 |
| 300 users: the cluster's time | 16.8, 15.9, 16.9 | 14.5, 14.1, 14.4 |
| 300 users: the wait | 17.3, 17.6, 16.7 | 16.6, 14.2, 14.9 |
| new source, one user: the wait | 51, 50, 47 | 46, 42, 42 |
| new source, 300 users: the wait | 60, 57, 49 | 50, 56, 52 |

## The support module

It travels so that a client and a cluster need not be of one release, and that stays: any other text is sent, and compiled once by each node. So is the text with stand-ins for NumPy's values.

- *How does a client know that the name will do?* Trying the name first fails on a node of 0.3, and what is remembered by address goes stale at an upgrade. A node says it in a header,
  and the client remembers it **by connection**, which a restart closes. A second attempt always has the text, for a proxy that leads to two releases.
- *One module for all jobs of a process* saves running its 600 lines, 0.4 ms. Its globals and dicts are put back after each job, and the search for traces covers the rest.
  `tests/client/test_repeated_jobs.py` changes it in seven ways. It also changes a global, a helper, a class, a default, a closure and the Decimal context between jobs.

## Not built

| option | |
|---|---|
| Compile without optimising: FastISel, and no InstCombine | tried for all programs. New source answered in **24 and 24 ms against 44 and 39**, and the nodes spent 10 ms in place of 27. It needs a second tier for large tables, and tests on small tables would then no longer run the code that large ones do. The best lead for new source |
| Keep a whole packed job, and check that its objects are the same | only reasoned about. It saves at most 0.7 ms, in the client alone, and each thing that the packer reads would be a way to an old answer |
| Plan in the node, as it compiles, so that plans outlive a reset | only reasoned about. About 1.5 ms, and only where users run the same loop, as a benchmark's do and analysts seldom. The analysis would then read what a job's process wrote |
| Larger caches of sources and plans in a driver | with 115 jobs in turn they always miss (64 modules, 48 plans), and the driver takes twice as long. No analyst has so many in turn |

**Left.** The two resets and the work that a reset throws away, 3.5 ms of compiling and planning, are the gap between one user and 300. The rest is flat: no function has a tenth.
