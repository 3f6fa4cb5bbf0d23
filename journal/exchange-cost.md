# What an exchange costs each node, and how it grows

**Problem.** `account_rank` makes 16 gathers, each with up to four steps on every node, and most of their messages are small. Where its dicts stayed
in the driver, they rode on every order instead.

All figures are from `bench/exchanges.py` or `bench/large_state.py`, on 8 threads of a busy VM. "Before" is `c7e0fb1` and "after" is `71b7606`. Each is
one run, so times are rough. None of this has run on separate machines.

## Fewer steps

Four changes went in together, and were not measured apart: a node sorts when the table is first read; small runs go to a few collectors during the
sample; a table reuses another's cuts; and runs that share a group at their ends keep their nodes.

| 64 nodes in cells of 16, for each job | before | after |
|---|--:|--:|
| wait, median of 5 | 0.72 s | 0.53 s |
| messages, mean node / busiest | 194 / 842 | 121 / 517 |
| of those, to sort (mean) | 27 | 0 |
| kB of parts fetched for joins (mean) | 666 | 32 |
| kB of rows delivered (mean) | 1,588 | 2,134 |
| ms in the event loop, mean / busiest | 32 / 116 | 23 / 79 |

Collecting costs a hop, so more rows move. The rounds are 17 either way.

## Large arguments

With `hold_above=10000000` the dicts stay in the driver. On 32 nodes in cells of 8:

| | on the orders | as an annex |
|---|--:|--:|
| wait, median of 5 | 1.80 s | 1.66 s |
| MB sent by the busiest node | 171 | 172 |
| ms in its event loop | 262 | 248 |
| ms in all its processes | 393 | 297 |

That is little. Each worker still decodes its own copy, and the driver's node still sends one to each node of its cell and to each other cell. What an annex
changes is that no message is over 1 MiB. Holding the dicts remains the remedy.

## What a review found

All three were found by reading, and each now has a test. None had shown in a job.

- An annex that spilled was decoded without a checksum, so a bad disk could have changed an answer.
- On the driver's node, late calls for two earlier annexes could push out the present one. The round would then have waited until its timeout.
- A table that stays in place could take a cut from a table with another type of key, and so divide a group that must stay whole.

`random_collections.py` gave no wrong answer on 1,000 jobs from seed 8300000. Nor did 664 runs of the large jobs on 16 real nodes, through 23 pauses and 5 kills.

## Ten times the records

Seven jobs took [13 to 21 times the processor time](../docs/internals/exchange.md). Profiles of the three worst were flat: nothing of ours had 10%. In
`merchant_jumps` a fifth of the time was the kernel clearing pages for spilled files. With the memory limit cut to a tenth as well, so that both tables spill, six grew 8.9
to 10.5 times and `triangles` 12.8. So the excess is mostly the step from memory to disk.

## Cheaper spilling

In a profile of `merchant_outliers` on 100 million records, the node had 57% of the samples. Its writes to files had 16%, most of it the kernel getting
and clearing pages, and unmapping had 3%. Checksums were not among the leaders. So both designs write fewer bytes:

- **Packed** (kept): ints and text codes in spilled runs and piles take 0, 1, 2, 4 or 8 bytes, as they already did in parts.
- **Half** (dropped): rows stay in memory up to half of `job_memory_bytes`, not a quarter.

Each was built on `5be683b`, and the builds took turns, always in this order. A time is of a first run on 8 threads of a busy VM. The rest are medians.

| | | before | packed | half |
|---|---|--:|--:|--:|
| `merchant_jumps`, 100 million | CPU, s | 86, 96, 96 | 72, 76, 78 | 84, 81, 86 |
| | wait, s | 16.9 | 14.0 | 16.5 |
| | memory / spilled, MiB | 4,810 / 4,857 | 4,672 / 4,258 | 4,951 / 3,439 |
| `merchant_outliers`, 100 million | CPU, s | 62, 75, 75 | 67, 61, 68 | 70, 59, 67 |
| | wait, s | 13.4 | 13.1 | 12.8 |
| | memory / spilled, MiB | 3,636 / 4,350 | 3,413 / 2,913 | 4,683 / 3,116 |
| `merchant_jumps`, 10 million, 16 nodes of 48 MiB | CPU, s | 12.4, 11.6, 12.7 | 11.3, 11.7, 12.2 | 10.4, 10.2, 11.4 |
| | memory / spilled, MiB | 1,746 / 1,014 | 1,782 / 695 | 1,940 / 331 |

Only `merchant_jumps` shows a gain that is clear of the noise. Half is the better on 16 nodes, where it keeps most of the state in memory, and it passed
`test_large_state.py`. But it only moves the size at which a job starts to spill, and takes a quarter of the limit from the driver and the workers,
which cannot spill as cheaply.

Packing changes nothing for a job that does not spill. Where the spill is small it gains little or costs a little. On 10 million records with a limit of 410 MiB:

| medians of three | CPU before, s | packed | spilled before, MiB | packed |
|---|--:|--:|--:|--:|
| `reciprocal_pairs` | 9.4 | 8.1 | 610 | 379 |
| `distinct_counts` | 16.8 | 15.5 | 740 | 483 |
| `merchant_outliers` | 7.3 | 6.9 | 617 | 329 |
| `median_by_country` | 8.7 | 8.5 | 249 | 220 |
| `merchant_jumps` | 6.6 | 6.6 | 549 | 407 |
| `amount_percentiles` | 2.1 | 2.3 | 121 | 103 |
| `triangles` | 4.0 | 4.5 | 52 | 42 |

Only for `amount_percentiles`, whose values are floats and do not pack, do the two builds' runs not overlap.

**A fault found on the way.** Spilled rows were read straight from their mapping, so a bad sector or a file cut short ended the node with SIGBUS. They now go
through `Image::read`, and the job starts again. `tests/exchange/shelf_test.cpp` dies without that. Every packed run above has this change, but for the first at
100 million.

**Not tried.** A row is still written up to three times. Sorting each run as it is written, and merging, would save one. On that profile a third of the writes is about
5% of the job, so it would not bring `merchant_outliers` to tenfold: that job also changes its way between the two sizes.
