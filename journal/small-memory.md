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

## Not done

- Union-find needs about 50 bytes an entry in one process. Five times the limit in CPython leaves it 20, so it
  would have to page its dict, and a worker may not write files.
- `triangles` runs out in a piece of its second loop. That was not looked into.
- A list of 9 million floats that a pass searches with `bisect` is sent whole to every worker. That job did
  not finish in 15 s, and started three times meanwhile; copying the list on the node's thread is the suspect.
