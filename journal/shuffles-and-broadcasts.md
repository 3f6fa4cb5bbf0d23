# One-step shuffles, mirrored broadcasts and cheaper rows

**Problem.** Shuffles are a third to two thirds of each mix's cost. On 128 one-core machines a job with large state sent up to 250,000 messages of about 8 kB, a gather had
three steps with a barrier after each, and a lookup table left the driver's node once for each node of its cell. There a message and its reply cost about what 25 kB do.

The snapshot `91e379a` had a remedy, which this entry's change ports. Its own journal (`git show 91e379a:journal/shuffles-and-broadcasts.md` and `fewer-rows.md`) has single runs on 128 machines,
where seven jobs gained 1.3 to 2.9 times, with other changes mixed in. **This port has not run on separate machines.**

## What was taken

| part | what it does |
|---|---|
| one step | writers deal and forwarders pass on at the same time. Rows wait in an outbox until one node's make 256 KiB |
| straight routes | up to five cells, rows go straight to their owners, as two hops doubled the bytes. Invariant I8 now names that exception. It keeps a node to about 160 peers |
| few owners, thin tables move | a table has only so many owners that each message is worth sending |
| cut sides | a holder fetches only the keys that its share joins |
| mirrors | the driver's node sends one copy of a broadcast. A tree makes inner nodes send two copies, and a chain is 32 deep |
| packed dealing | all hands share one head for each array, so each number is copied once. Prices travel as cents, and a part's key texts are merged before they are sorted |

The three fixes since the snapshot were redone: a step that fails is a loss and is not asked for ever, a node that cannot reach the driver's takes the blame, and a restarted job
keeps off the nodes that it lost. That last one now also holds for the hop that the router picks, and for mirrors.

## What was left

| part | why |
|---|---|
| standbys and lineage | they still restarted a job five times in three kills. A run is used up in one place, `JobScratch::take`, which is where a later design can retain it |
| keys in a run's name, in place of the sampling call | up to 64 keys for each piece pass through the driver twice, and `RowRun` is in a header that three quarters of the sources include. The call stays, but moves no rows now. It costs one round trip for a table that is spread |
| compressing rows | by the snapshot's own runs it halved the bytes and saved no time |
| a second failure detector in the router | it asks the same question as before. The snapshot also took any reply for a sign of life, which helped a hot key's owner among 115 writers. That may be needed again |

## On one machine

Processor time in ns a record, and in brackets the nodes' own part. Three nodes on four cores, 4 million records. The machine had a load near 100 on 32 threads, which
about doubles every figure. Builds took turns twice, with three runs each time, and the ranges cover all six.

| job of `bench/large_state.py` | before | after |
|---|--:|--:|
| `last_by_key` | 131 to 149 (101 to 118) | 106 to 121 (79 to 92) |
| `sorted_lists` | 354 to 403 (141 to 166) | 306 to 350 (109 to 132) |
| `merchant_jumps` | 346 to 406 (242 to 278) | 322 to 378 (222 to 261) |
| `median_by_country` | 546 to 620 (405 to 453) | 514 to 577 (349 to 395) |
| `distinct_counts` | 566 to 631 (194 to 228) | 562 to 595 (174 to 199) |
| `pair_join` | 166 to 197 (54 to 70) | 179 to 194 (57 to 66) |

So on one machine the nodes' part falls by up to a quarter, all of it from packed dealing, as three nodes had no second hop. `pair_join` sends its dict whole at this size, and gains nothing.

## In the simulator

`tests/jobs/exchange_test.cpp` has 96 nodes in 32 cells, with every link cut but those within a cell and between counterparts. One test regroups through all the cells with
1 MiB for the job: it spills, keeps within its allowance, and is not started again. Another moves 200 MB, in messages whose mean is between 200 and 400 kB. Both at once cannot be had, as 32
waiting messages need 512 MiB of `job_memory_bytes`. A third kills, pauses, restarts or cuts off a counterpart in six cells.

The test of two hops had four cells, where rows now go straight. It has seven, and cuts the same links.

## The rules as of 0.6

A round's live values ride on its orders, compressed once if there are five nodes or more (`jobs/arguments.h`). They are a **broadcast** (`exchange/broadcast.h`) if they are over 256 KiB, or if
the driver's node would send over 2 MiB of them in all. On 1,000 nodes that is 32 KiB, compressed.

- Each node fetches it once, in compressed slices. Each slice comes down its own tree of **mirrors**, first across the cells and then within each (`exchange/mirrors.h`). The trees keep to the cells and seats that the round reads.
  A node sends at most about eight copies of a broadcast of one slice, and about two of a large one. A silent mirror is passed over. Under five readers, each fetches a plain copy from the driver's node.
- Workers map it read-only, and each decodes its own copy. That may take longer than the scan, and a worker that is reset for another user must do it again.
  So such a round goes to few holders, in few pieces, and decoding does not count towards its time for each record.
- It belongs to one attempt at one job, and the node attaches its name. No other job can name it, even with the same bytes.
- A node keeps a job's latest two. They count as its scratch state, and may spill.
- Each round checks its checksum. A bad copy starts the job again.
