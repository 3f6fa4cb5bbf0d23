# State far beyond the memory limit

**Problem.** One job had shown that state of five times `job_memory_bytes` works. The others had passed
a limit of 48 MiB on a table with 200 records for each account, where most of them keep very little.
`bench/spilling.py` takes every 50th record of a table 50 times as large, and measures each job's state in
CPython. On its first run 8 of 17 jobs got `LimitExceeded`, and no message named a variable.

## Why they failed

My guess, from an earlier note, was that holders merged too late. That was one cause of four. The first
two were fixed together, so their shares are not known.

| cause | how it showed | change |
|---|---|---|
| The kernel limited each process's address space to the same 48 MiB, and the allocator reserves it in large steps | `MemoryError` in the driver | 128 MiB of slack; the node's watch on resident memory is the limit |
| A holder kept every result until its last piece, even in a round that had to be run again | results over the limit | merge whenever the results have doubled; skip the rest of a void round |
| A piece of whole keys was never cut smaller, and 80,000 rows of 24 bytes made 46 MiB of objects | a log line for each overflow | cut between keys; take a row to be at least 64 bytes |
| A piece of under 10,000 records was never cut | a system test with 1.7 KB rows, once boxes cost one more copy | cut until a piece that was planned as too large fails |

Cutting a round short had a side effect that a test of retries caught: the piece that gave up looked very
quick, so the next round went to one node. Its pace now counts only the records that it read.

## Naming the variable

The watch killed the driver, which alone knows the names.

| option | outcome |
|---|---|
| Send the names with each round | Reasoned only. It misses a dict that the job's own code grows, which is the usual case |
| Lower the driver's kernel limit until it gets `MemoryError` | Reasoned only. The allocator has space in hand, so it would come late |
| Signal the driver, which sizes its variables from a few items each | Chosen. Inside a pass no Python runs, so the message is made beforehand |

Writing that showed a wrong answer: a job could catch the `MemoryError` that our limit caused, and carry on to
a result that CPython on a larger machine would not give. A failed allocation now rings the same alarm.

## A lost node

The job still starts again; [remaking only the lost parts](scratch-tables.md#lineage) is no simpler than it
was. But most of the cost was waiting. A node in another cell was given up on only when it missed its
heartbeats, and until then the next attempt could choose it again. Now the driver's node pings it once its head
comes back empty-handed, and remembers the loss.

| job | time, and with a kill, before | after |
|---|--:|--:|
| `neighbourhood` | 2.0, 9.3 s | 1.5, 3.1 s |
| `account_rank` | 5.1, 11.0 s | 4.5, 4.4 s |
| `median_by_country` | 4.5, 9.7 s | 1.2, 3.0 s |
| `merchant_outliers` | 8.9, 14.1 s | 2.0, 4.4 s |
| `merchant_jumps` | 3.4, 7.0 s | 2.6, 5.7 s |
| `communities` | 22.8, 24.4 s | 15.5, 27.1 s |

These are single runs with a random victim and moment, on a machine whose load changed, and other work
landed between them.

## State that cannot be cut

`rings` and `triangles` still got `LimitExceeded`. Union-find needs about 50 bytes an entry in one process, and five times the limit in
CPython leaves it 20. `triangles` needed no help on a thinner table, but does on one with a single hub, so one large entry is enough.

| option | outcome |
|---|---|
| Spill the dict as rows | Reasoned only. Each `find` is a chain of dependent lookups, so they cannot be batched |
| Let a worker write files | Reasoned only. It opens the sandbox, and each container would need its own paging |
| Map a nameless file before the sandbox closes, and put the heap in it | Chosen. No engine changes, and the kernel decides what stays in memory |

It is a job's third start, so no job that fits pays for it. Page files are refused on a `tmpfs`, where they would be memory, and a node's files
share one budget, so that several jobs cannot fill its disk. The files were sparse at first. A review showed that spilling then saw their room as free, so that
the two together could fill the store's disk, and that a full disk and a bad sector were one signal. They now take their room at once.

With 48 MiB both jobs then passed, but `rings` was only 4.2 times that limit. With 40 MiB it ran sequentially: the finished dict was over
the limit on its way through the node. Lifting that check would let a job grow the node itself. A worker with a page file now compresses
its result, here to 6.7 MB, and `rings` is partly parallel with 24 MiB too, at 8.4 times the limit. The benchmark's limit is now 40 MiB, and all 15 jobs pass.

The benchmark itself could loop for ever. It timed its kill by the first run, and after a cold one every kill came too late. It now halves
the wait after each miss. It also killed any node when none had spilled in time, which shorter waits made likelier.
For a job that spills, a run now counts only if its victim has spilled rows.

## Idle workers

A job with a limit of 4 GiB had grown a node by 6.4, since workers kept their memory between its pieces. They now count, and are ended first.

| job, on 100 million records | before | after |
|---|--:|--:|
| `triangles` | 6,424 MiB | 4,123 MiB |
| `distinct_counts` | 6,543 MiB | 5,256 MiB |

These are single runs. What is left over the limit was not traced; memory that the node has freed is the suspect.

## Not done

- Nothing bounds how much of a page file is resident, except the kernel. One worker of `rings` had 668 MiB, three times CPython's state.
  No run had the machine short of memory.
- Union-find's compressed dict must still fit the limit. Writing it as rows would lift that.
- A job runs out twice before it gets page files, and with them `triangles` sends its whole graph to every worker.
- A list of 9 million floats that a pass searches with `bisect` is sent whole to every worker. That job did
  not finish in 15 s, and started three times meanwhile; copying the list on the node's thread is the suspect.
