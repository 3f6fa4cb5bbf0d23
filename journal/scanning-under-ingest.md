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

## Checks

A model test runs random schemas, writes, loads, splits, merges, copies, crashes and failed writes in
the simulator, and compares scans at random snapshots and key sets with a `std::map`. It passed 2,000
seeds and found no fault in the first version.
