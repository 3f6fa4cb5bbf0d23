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

Seven jobs took [13 to 21 times the processor time](../docs/exchange.md#growth). Profiles of the three worst were flat: nothing of ours had 10%. In
`merchant_jumps` a fifth of the time was the kernel clearing pages for spilled files. With the memory limit cut to a tenth as well, so that both tables spill, six grew 8.9
to 10.5 times and `triangles` 12.8. So the excess is mostly the step from memory to disk.

A spilled row can be written three times: in its run, in its pile, and in its part. Sorting each run as it is written, and merging, would save one
of those. It was not tried.
