# Many users on one node

**Problem.** Each driver and worker served one user for life, and a node kept 24 idle drivers and four idle workers for each slot. With 300 users nearly
every job and piece had a new process. The fixed mix on three nodes fell from 54 jobs a second to 16.

All figures are from four cores of a 32-core VM whose load average was 40 to 180, so they are high and noisy. The mix is the fixed one without
`account_rank`, with 40 in flight and 250 new records a second for each node unless it says otherwise.

## What a cold process paid

| ms of processor time for a job | nodes | zygote | drivers and workers | page faults |
|---|--:|--:|--:|--:|
| one user | 17 | 0 | 31 | 140 |
| 300 users | 63 | 16 | 137 | 7,594 |

As shares of the cluster's samples: workers' page faults 11%, their exits 8%, the forks 7%, drivers' faults 5% and exits 2%. Paging hints took 5%, as a new
worker expects cold files. Entering the sandbox was not among the leading entries. The node also sent every segment's descriptor again, and each worker spliced the recent writes again.
Machine code was not compiled again: the node already kept it under the whole program, for all users.

So the cost is the address space. It is built, filled and torn down for a piece of 3 ms.

## Options

| design | result |
|---|---|
| Keep more idle processes | 20 MB each; it does not reach 300 on 4 GiB |
| Fork from a template that has the segments open | only reasoned about. It keeps the fork, the exit and the faults, which are the largest parts. A fork does not copy the page tables of mapped files |
| Workers that all users' native pieces share | built: "Try workers that all users' native pieces share without a reset". Unsafe: see below |
| **Reset a process to a checkpoint** | built and kept, for drivers too |

One run of each with writes, before deltas, in ms of processor time for a job. Both reset their drivers.

| | one user | 300 users | ratio |
|---|--:|--:|--:|
| reset | 43.6 | 89.7 | 2.06 |
| shared native workers | 37.9 | 56.6 | 1.49 |

Sharing was faster, partly because it kept its splices, which deltas have since replaced. It lost on safety. A piece's program comes from its user's driver, which the user
may control. To share, the verifier, the compiler, the machine's helpers and every call to CPython's library would have to be memory-safe against hostile programs, and they were
written against mistakes. One flaw would show a user everybody's parameters and results. It also does nothing for drivers or for uncompiled loops.

## Making a reset that a job cannot cheat

The job may own the process, so the reset must run on nothing that the job could write. [Security](../docs/operations/security.md#between-users) has the argument. These were only reasoned about:

| idea | why not |
|---|---|
| The zygote resets it with `ptrace` | containers and Yama may forbid that, and reading a list of thousands of mappings is slow |
| Seccomp allows one call only from the reset's address | a job can jump there, with a signal handler ready to take control back |
| Compare all memory | 20 MB for each reset |
| Drop the written pages | each then faults again, at about five times the cost of copying it |
| Write protection by `userfaultfd`, whose scan reads only page tables | the same `ioctl` can mark a page as clean, by a flag that seccomp cannot see |
| Take further checkpoints as segments come | the process would need a way to write the saved state. A worker is replaced instead |

Three traps were found by thinking them through. A restartable sequence lets a job have the kernel jump out of any code, so the zygote has none.
A handler of `SIGSEGV` could read the nonce from a half-written signal frame. And a delta goes on growing in whoever has mapped it, so a user who had lost a right could have read new records
from their own old worker. Each worker and shelf now serves one table.

## What each step gained

With 300 users and no writes, in ms for a job; one user took 28 to 29. Each is one run.

| step | ms | page faults |
|---|--:|--:|
| resets, and no paging hints after one | 58 | 351 |
| the clients' support module compiled once, and 48 idle drivers | 39 to 43 | 283 to 300 |
| a new heap after the checkpoint | 46 | 1,089 |
| nothing due to be given back at the checkpoint; no look-up of the heap's newest pages | 47 | 467 |

The last two ran under the profiler, with drivers still starting, so they do not compare with those above. Between them the scan fell from 3.2% of the samples to 1.6%.

**Wrong guesses.** I expected lost plans to be a driver's main cost. Planning was a fifteenth of it, and two thirds went on compiling the support module, which a warm driver had kept.
That is now shared, and plans are not: they come from a process that has run job code. I also expected copying to be all of a reset. The kernel's scan took as long, since it looks up
every mapped page, clean or not. And the new heap first made things worse: the allocator's timer for giving memory back was saved as due, and so fired after every reset.

## Result

Jobs a second, and the interactive p99 in seconds. Runs took turns.

| | one user | 300 users | 300, `CHUNKWISE_WITHOUT=shared_processes` |
|---|---|---|---|
| one node on one core with 3,200 MiB, 1.25 million records | 41, 44, 44; 4.0 to 4.4 | 31, 31, 32; 8.1 to 8.7 | 11; 13.4 |
| three nodes, 1.5 million records | 107, 118, 121; 1.1 to 1.4 | 82, 78, 68; 3.1 to 4.2 | 38; 8.7 |
| `batch4`'s everyday mix, 500,000 records, no writes | 45.6; 5.3 | 43.5; 7.7 | |

Ten answers of one run with 300 users were checked, and were CPython's. The first two rows are `bench/run.py`, and the last `bench/compare_wide.py --no-peer`.

**The targets are missed on the fixed mix:** 56% to 76% of one user's rate against 90%, and two to three times the p99 against 1.25. `batch4` kept 95% of the rate in its one run.

- On one node a job takes 24 ms against 17. Resets are 3 ms of that: about 1 ms for a worker, which writes 4 MB in a turn, and 1.5 ms for a driver.
- The rest is loading the program again, planning again, float sums that scan twice without a shelf, and 2 ms more in the node.
- The p99 is the queue's. These runs had equal shares for each user, which let short jobs through (a median of 58 ms against 820) and held up those of two rounds.
  Three nodes also made 4.4 pieces a job against 2.1.

**Costs.** Until a node sees a second user, it takes no checkpoint. After that each new process copies about 20 MB, and the piece that waits for a new worker waits for that.
One user with several tables, or with scratch tables, now has a worker for each.

**Left.** A worker sets up its Python engine in every turn, though native pieces seldom need it. A worker's successor could be made while it still serves.

The tests are `tests/system/test_shared_processes.py` and `tests/worker/worker_images_test.cpp`.

## The rules as of 0.6

A process therefore serves one user at a time. Where users take turns on a node, it takes a **checkpoint** before it is sent anything of a user's, and is
**reset** to it between users (`worker/checkpoint.h`). These are all that users share:

| what | why that is safe |
|---|---|
| a driver or worker, after a reset | it is as it was at the checkpoint: see below |
| segments that a worker opened before its checkpoint | they are read-only and of one stored table. A worker runs only pieces of that table, so it serves nobody who lacks the right or has lost it. An idle one ends within half a second of its node's learning that its last user has lost it, as a mapped delta goes on getting new records. Newer segments, scratch rows, large arguments and kept addends go at the reset |
| machine code, and its measured speed | the node compiles it, and keeps it under the whole program. Each turn loads its own copy |
| the compiled form of the module that clients send with every job | it is kept under its whole text, and made by a driver that has been sent only that text |

A process that has imported packages is never shared. Plans and parsed sources come from a process that has run job code, so they are never shared. They stay in a user's driver until its reset.

| a job might | but |
|---|---|
| leave data, or change code or data | the kernel lists every page that was written, and the reset copies it back from a sealed file or clears it |
| replace or unprotect a mapping | all that existed at the checkpoint are sealed (`mseal`), the reset's own code and tables too. All others are unmapped |
| pretend to have been reset | the node's signal carries a nonce, which it must hear back. Only the handler can read it: a job cannot set a handler or wait for a signal |
| interrupt the reset | it runs with all signals blocked, on its own stack, calls no library, and has no restartable sequence. There is no other thread |
| block the signal, or leave a message half read | the process is then ended, after half a second at most |
| keep a descriptor, a register, a signal mask or a thread pointer | they are closed or set again. The first five descriptors cannot be closed, and the node empties standard error |

- A shared worker opens segments before its checkpoint, and they stay open for all its users. Newer ones are sent again in each turn.
  It is replaced once that has cost more than a new worker, or to let go of deleted files, which it does within 30 s.
  It serves on while its successor is made, unless memory is short. The successor opens all the table's segments that any of the node's workers has had.
- A shared driver is reset after its job, unless its user had one of the node's last few jobs. Then it keeps their sources and plans, until another user needs it.
- A user's kept addends briefly outlast a reset. Their pages are new, so a shared worker keeps none for a loop that makes them cheaply.
