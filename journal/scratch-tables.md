# Scratch tables: moving rows, losing nodes and bounding memory

**Problem.** All merged state ended up in the driver, so a dict with an entry for each account could
not outgrow one process. Rows had to move between nodes by any key, exactly, at 1,000 nodes.

## Runs first, routing later

The first plan had pieces route their rows at once, labelled with their interval, with the receiver
keeping those of the accepted tiling. It was dropped on paper for two reasons.

- The ledger's tiling is not the last word. A pass repairs some pieces in later rounds and ignores
  everything past a `break`, so only the driver knows which rows count.
- Cuts must be known before the first row moves, and nothing is known of a new key's distribution.

So a piece leaves a run where it ran, and a link names it. Repairs, stops and retries then needed no
code at all: a link that is replaced takes its runs with it. Sampling sees exactly the rows that
count. The price is that moving does not overlap with scanning.

A position is the call's tick plus an offset that the driver gives each run. It is one int, so rows
need not carry their source's key.

Parts are ordinary segments. A flat format would have saved the encoding, which is the dearest step
below, but the planner, pages, checksums and workers' mappings all worked unchanged on segments.

## Lineage

The design said that a lost part is recomputed from the requests that made it. Reasoned about, not
built:

- Pieces fold, so their rows depend on their cuts. A dead node's piece is usually rerun in two parts
  on two other holders, and its rows then differ from those that the surviving parts already have.
- A part takes rows from every run, and runs are freed once gathered. Remaking one part means
  remaking the whole table before it, and so on back to the job's table. Keeping every ancestor
  would make an iteration's space grow with its rounds.

That is as much work as the job, so the node starts the job again at its snapshot: about 15 lines,
and always exact. A loss costs the time that the job had run. Copying finished tables to a second
node is the way to do better for jobs that run for hours.

## Freeing

Renewing leases from the driver's node needs to know who has state, which is unknown while a round
runs and for hedges that never answer. Instead whoever has state asks, once a second, through the
same two hops. The answer lists the live tables, and the same list rides on every round, so dropping
a table needs no message of its own.

## Speed

One thread on a shared AMD EPYC VM, 8 million rows of four 8-byte columns with 50,000 leading keys,
dealt into 256 parts. Nanoseconds a row, over the second and third of three repeats:

| | deal | join up | sort | encode |
|---|---|---|---|---|
| first version | 67 to 86 | 6 to 9 | 23 to 30 | 19 to 27 |
| searches in step, with a mask | 69 | 7 | 26 | 21 |
| searches in step, with a shift; rows in position order | 24 | 6 | 9 | 22 |

- The binary search was written without branches twice, with `?:` and with a mask, and Clang turned
  both back into branches. I first blamed page faults; huge pages changed nothing (59 to 64 ns), and
  `perf annotate` showed the jumps. Shifting the comparison's result over a table padded to a power
  of two stayed free of them.
- Most of the sort went on positions within each key. Waves are now taken in the order of their
  positions, and a range that is already sorted is skipped. The measurement fed them in that order.
- Rows of a hot key compare whole keys with the cuts: dealing takes 58 ns when all 100 keys are hot.

## Memory in sum

Limits on each process let a job use `workers` + 1 times `job_memory_bytes`. Dividing the limit
among the workers would fail a piece that fits easily alone, and control groups need rights that a
node may lack. So the node reads its children's sizes every 10 ms and, when a job is over, kills its
largest worker and halves its width. A piece is pure, so it just runs again. A process can pass the
sum by what it touches in 10 ms.

The first tests with entries of 1 KB and limits of 32 to 256 MiB failed in three ways.

| what happened | why | what was done |
|---|---|---|
| a piece ran out, and the loop fell back to the driver, which ran out too | pieces were cut by time alone | they are also cut by the bytes that a record has shown, and again after an overflow |
| the driver ran out with 40,000 entries | holding is decided by counting entries | the job starts once more and holds everything over 64 entries |
| "crashed (exit status 0)" | the driver failed to allocate in the middle of a message, and spoke before the node had finished | it exits as out of memory |

## Spilling

Each delivery first had a file of its own. At 32 nodes a cell a delivery is about 32 KB, so a node
would have met its limit on files within a gigabyte (worked out, not seen). Deliveries now share
files of up to 16 MiB. Removing a spilled file also synced its folder, and no longer does.

## A node killed in each job

16 nodes of one worker in four cells, 6 million records, `job_memory_bytes` 48 MiB, on a machine
that was busy with other work. A random node was killed halfway through the second run of each of
17 jobs. Sixteen gave CPython's answer, and a kill added up to about 5 s, mostly the wait for
another cell's node to miss its heartbeats. `distinct_counts` got `LimitExceeded` at that limit, and
had passed at 64 MiB on half the records. Since then a node that has missed its heartbeats is given
up on at once, which should save 1.2 s of that wait.

In that run `merchant_outliers` had a sequential loop: its results passed the limit, and the driver
took that as a reason to run the loop itself (7.2 s). Such a job now starts again and holds more
(3.4 s, all parallel). `distinct_counts` still failed at 48 and 64 MiB;
[a wider trial](small-memory.md) found why.
