# Fewer instructions for each record

**Problem.** Four times DuckDB's rate leaves about 3 ns of processor time a record, and scans cost 4 to 14.
One core alone ran the same loops in half of that. The rest was not overhead: a loop slowed by up to half when others ran beside it, as if
cores were shared, and profiles of the cluster were led by the loops' own instructions and by waits for memory.

Processor time of the whole cluster, in ns a record: three nodes on 8 threads of a busy AMD EPYC VM with AVX-512, 24 million records, three
alternating runs of 20 jobs. Both sides gave the same answers. "After" also has the [kept addends](kept-addends.md) and all else that
landed meanwhile; `most_declined_merchants` owes its gain to [leaders](leaders.md). The last two jobs are outside the mix.

| job | before (`f8e3117`) | after |
|---|--:|--:|
| amount_histogram | 4.9-5.1 | 3.5-3.7 |
| spend_by_category | 8.5-8.8 | 5.6-6.2 |
| most_declined_merchants | 6.9-7.2 | 2.9-3.3 |
| riskiest | 8.0-9.1 | 4.9-5.7 |
| velocity | 9.8-10.8 | 4.9-5.3 |
| unusual_amounts | 5.3-6.0 | 4.9-5.5 |
| outliers | 7.9-8.6 | 6.1-6.6 |
| longest_decline_run | 3.3-3.8 | 2.9-3.4 |
| a float sum by country | 17.1-19.0 | 7.8-8.2 |
| a float sum of every record | 5.3-5.5 | 5.0-5.8 |

**The 3 ns is missed.** The figures below are from `native_bench` on one core, where repeats differ by up to half.

## Tallies

Listing rows, probing and listing addends were 40% of the histogram. Keys are now compressed in vectors, and find their groups in an array.
The first array gained almost nothing: rare bins keep arriving, and each sent a whole block through a scalar search for the missing keys.
Halving the search and keeping four totals for each group took the loop from 3.3 to 2.2.

Writing dictionary codes in place of atoms, and giving each word of a key its own axis, brought the array to jobs that were not tuned for:
`busy_hours` went from 4.3-6.0 to 2.7-2.8, `distinct_merchants` from 5.0-7.0 to 2.9-3.0, and `rule_scores` from 5.4-7.7 to 4.5-4.6.
Jobs that stay in the scalar body, such as `z_scores`, `sessions` and `merchant_profile`, gained nothing.

## Scores

riskiest's filter was 95 instructions for eight rows, with three divisions. The threshold now goes back through `1 / (1 + exp(-z))` once for
a block, and a division by a constant is a multiplication: 62 instructions. The first version was no faster, because the result of `exp`
reaches its user through a phi, where the walk stopped. Compiling takes about 3 ms longer.

A coarse first stage that takes every conditional bonus as given would pass about 2.5% of rows, by my estimate. It was not built, as the
job's 21 bytes a record would then cost nearly as much as the loop does now.

## Windows

Keeping a deque took 75 instructions a row, although its test holds on few. A scout finds those rows by looking n rows back, which took
`velocity` from 5.2-7.9 to 2.9-4.1, and its compiling from about 11 ms to 19. Where a quarter of the rows are near a breach it gains little: 6.8
to 5.4-6.4. **This gain is narrow.** It needs a window that is only counted, and no job outside the mix was timed with it.

Its random test found that my first version was wrong for a window that only some records enter: the row n after an item may not reach
the test, so the look back must be made on every row. That version was never on main.

## Memory

A C++ model of a 12-byte scan on eight threads, with 1.0 ns of other work a record:

| | ns |
|---|--:|
| checksum, then compute | 1.61 |
| no checksum, only reading the bytes | 1.53 |
| checksum, with the next block prefetched in 4 or 8 bursts | 1.69-1.78 |
| the same in 32 or 256 | 1.41 |
| checksum of bytes that are in the cache | 1.28 |

- **Checking a block only once** would save 0.1 ns, so no cache of checked blocks was built, and every scan still checks.
- **Prefetching from every vector loop** took riskiest from 4.2 to 3.2, but the histogram from 1.8 to 2.3: a tight loop asks faster than memory
  gives. Prefetching from the C++ that finds groups gained nothing. Only long loops do it now.
- **The footer** cost more than I had thought. Its entries missed the cache for 3% of a job, and are now prefetched.

## Sharing one read between passes

`native_bench` was changed for the trial to feed each batch to several of the eight scans' engines.

| passes on one read | 1 | 2 | 4 | 8 |
|---|--:|--:|--:|--:|
| ns a record for each, three runs | 2.06-2.15 | 1.79-1.90 | 1.58-2.08 | 1.61-2.08 |

That is 13% for pairs and at best 24%, of the half of a job's time that the scan and the loop are on a quiet core. It needs jobs of one user
whose pieces have the same cuts and wait on one node together, and makes a short job wait for a long one. It was not built into the queue.

## What is left

Checksums, which is to say waiting for memory, are a quarter to a third of the simple jobs. Only reading fewer bytes would help, as by
checking None flags apart from values, or reading a column only in blocks where the filter passes a row. Nodes and drivers are another
10 to 20% at this size. Not tried: narrow columns read in place (widening is 2 to 5%), floats stored as cents, `-O3` and ThinLTO.
