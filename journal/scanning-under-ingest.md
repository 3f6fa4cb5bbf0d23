# Scanning while writes stream in

**Problem.** The table is keyed by account, so new records land all over it, and 5% of them overwrite
old ones. Every scan therefore reads a large sorted base and several small newer layers. A job costs
1 to 3 ns a record, so a merge that compares keys for every record would be most of its time.

## Options

Only the last was built.

- *A k-way merge on keys.* It decodes the three key columns even when the job reads none of them.
  Compaction does work this way.
- *Hand the job alternating batches from each layer.* No copying, but with 1% new records a batch would
  average 50 records, and each costs the job a call and new dictionaries.
- *Cache the merged columns.* That doubles memory, and every write invalidates it.
- *Cache only where the rows go.* For one block from each layer, keep the list of runs of live rows.
  Build it layer by layer, and cache each step, so that a new top layer reuses all the steps below it.

A simpler cache would hold each newer record's position in the base. It fails on this workload: all
new records of an account fall at the same position, after its last one, so ordering the layers among
themselves would still compare keys on every scan.

The cache lives in the worker, with the open segment. Having the node compute splices and send them
would help a new worker, but a new worker also pays for page faults, which should be of the same
order. The "cold" column shows the cost of building all splices again.

## Measurements

`storage_bench`, 2 million records, one thread of a shared AMD EPYC VM with a load average of 12 to 30.
Repeats differed by up to 1.5x. Nanoseconds a record, first version:

| written since the load | layers above it | 2 columns | 5 columns | 5 columns, cold |
|---|--:|--:|--:|--:|
| none | 0 | 0.93 | 1.94 | 3.2 |
| 0.1% | 3 | 2.18 | 3.47 | 5.9 |
| 1% | 6 | 2.99 | 4.69 | 10.2 |
| 10% | 6 | 3.32 | 5.53 | 10.9 |

I had guessed 0.3 ns a column for the splice. A profile gave 25% of the scan to `memmove` and 25% to
laying the newest layer over the cache. The second was waste: most stripes have no record in that
layer, but it searched the base for the stripe's ends anyway, through cold key columns.

With that search skipped, and runs copied in whole 64-byte lines instead of by `memmove`, the 10% row
became 2.87 and 4.44 in the same run. The 0.1% row did not move. That was a wrong guess about the
benchmark: two clean columns of 2 million records are 24 MB, which can stay in the last-level cache.
At 6 million records a clean scan took 1.2 to 1.8 ns and one with 0.1% written took 1.8, and a profile
showed the time in the first loads of each column.

Prefetching was tried twice, for the batch being decoded and for the next one. The first showed no
gain and the second's was within the noise (1.6 against 1.8 ns), so neither was kept. It deserves another try
on a quiet machine.

## In a real cluster

Five nodes, 10 million records in 190 ranges, 1,250 writes a second, and one client repeating
`most_declined_merchants`, on a machine with a load average near 50. The shares are of all the cluster's
processor time, which was 15 to 18 ns a record.

| what | share |
|---|--:|
| decoding and checking columns | 11% |
| laying new layers over cached splices | 10% |
| encoding the newest writes, in the node | 7% |
| mapping those small images in workers | about 5% |

The micro-benchmark had hidden the second: each range is read by up to 18 workers (three replicas, six
workers each), and each has its own cache, so most scans find the upper layers changed. That cost
follows the write rate times the number of workers, not the job rate.

Copying images under 32 KiB into the worker's message cut mapping from 2.1% to 0.9%, and unmapping from
1.5% to under 0.7%. Keeping the newest layer to 8 records instead of 48 was meant to cut the second and
third rows, and moved each by under one point: their cost is for each layer, not each record.

Three guesses changed nothing that I could measure in the total: ranges eight times larger (14.6 against
15.4 ns), a larger glibc thread cache, and mimalloc in the nodes. Sending a range's pieces to the same
worker each time is the next thing to try.

## A third of the throughput, for a trickle

On one-core machines, 250 records a second for each node cost a third of the jobs. `bench/write_toll.py` reproduces that with six pinned nodes.
No one function was at fault. Each stripe paid about 0.65 µs for each of six layers, mostly in cache misses, though the top three had no record
in most stripes. And the cache kept one top for each stack, which jobs at different snapshots took from each other.

| option | outcome |
|---|---|
| scan the bottom in place, and newer records afterwards | reasoned only: dict order, ties and float sums all depend on the order of records |
| keep merged columns, in the worker or the node | reasoned only: a block is read 100 times between writes, but it doubles the memory, and in workers does so for each user |
| keep each newer row's rank in every lower layer, and splice by integers on each scan | reasoned only: better while few records are new, and worse than a cached splice at 5% |
| fewer layers, by merging sooner | reasoned only: about 2% of a job for each layer saved, less the merging |
| **leave a layer out of the stripes where it has no record; find a stack's splice by one digest; keep two tops** | built |
| **decode the main block straight to its places** | built. With two columns and 1% new records, 2.07-2.25 ns became 1.67. At 5% and 10% it gained little or nothing |
| **fill in the other rows from one flat list** | built. At 5% a scan of five columns took 1.9 times a clean one, from 2.1 (one run each) |

Three alternating runs on a shared machine, each with three spells of 5 s under writes. Other work made clean scans faster between the two builds,
so the share that is lost understates the gain.

| | jobs a second, no writes | with writes | share lost, by run | worker's ms added to a job, on each node |
|---|--:|--:|--:|--:|
| before | 108-127 | 73-95 | 29%, 27%, 29% | 1.7-2.1 |
| after | 140-220 | 117-192 | 26%, 11%, 18% | 0.6-1.3 |

So the toll is smaller and not gone. What is left in the worker is mostly that a batch with one new record must be copied, where a clean one's floats are read in
place. The node's own share, 0.3 to 0.8 ms a job, is spread over messages, wake-ups and the encoding of the newest layer.

## Checks

A model test runs random schemas, writes, loads, splits, merges, copies, crashes and failed writes in
the simulator, and compares scans at random snapshots and key sets with a `std::map`. It passed 2,000
seeds and found no fault in the first version.
