# Reading less, and computing on fewer rows

**Problem.** A job with small state should cost half of DuckDB's processor time. I profiled the 129 such jobs of the wide set together, on 8 million records and four
busy cores. They took 18 ns a record on average.

| kind | mean share of a job | ns a record |
|---|--:|--:|
| compiled loops | 23% | 4.3 |
| checksums, which is to say waiting for memory | 12% | 1.6 |
| widening, finding codes and comparing dictionaries | 6% | 0.7 |
| interning text | 3% | 0.7 |
| libm | 2% | 0.9 |
| the node and the driver, in a later profile | 22% | 3.0 |

The rest is a long tail. A simple job reads about 20 bytes a record at 13 GB/s and runs a vector loop of 0.3 to 1 ns, so its roofline is about 2.5 ns. The simplest
took 2.6 to 3.3. Only fewer bytes and fewer rows were left for them. The figures below are ns a record without and with, [side by side](each-switch.md).

## Late columns

| design | why not |
|---|---|
| leave a column out where no row of the block passes | built, but alone it is little: at 0.1% nearly every block has such a row, and so has a top-k sink's for its first 400,000 records |
| check each block only once | damage that comes later would get through |
| store a checksum for each slice | a new format, which nodes of the last release could not read |
| **take the slices' checksums from a block that was just checked whole** | built. It costs 1.6% of those columns in each worker, and the first read is slower |

A slice is 256 bytes. A text field needs three or four, and each costs about twice its bytes, so this pays below 1 to 3% of the rows.
`reversals_for_reconciliation` went from 18.3 to 11.9. The slices by themselves gain 5% on ten jobs that suit them, and 20% at most, less than I had hoped: each worker must first
meet each block.

## Dense rows

The tally loop computed on every row, even where a third passed. Now the filter runs first if a count of the two loops' instructions says so, and the rows that pass are
moved together. That needed no new compiled code, since those rows are just a shorter batch. It was the largest gain: 1.57 on a sample of its 21 jobs, and
`repricing_impact` from 18.5 to 11.3.

I suspected the vector gathers, but one takes only 0.33 ns a row here, and scalar loads take the same.

## Smaller things

- A text is found in a sorted dictionary by bisecting; that search had taken 1.2 ns in jobs on one merchant. Both batches of a block now share its dictionary's atoms.
- `x ** 2` called `pow`, which differs from `x * x` once in 1,250 values. In 100 million trials of each of the square and the root, it never differed where the true
  result lay within 0.492 ulp of a double; the limit used is 0.47, and libm's stated error allows 0.48. `impossible_travel` went from 73 to 45.
- A small dict is searched without a branch for each entry, and grows at once to 128 slots: 5% on eight jobs that keep one for each account, in both orders.

## Float sums

I looked again for one round. A piece could fold for eight powers of two at once, in one vector. But the piece in which a sum crosses one needs its addends, and
each group crosses about 1.44 / i in the i-th piece. With 6 groups and 64 pieces that is 40% of the pieces, and with 180 groups all. So [keeping the
addends](kept-addends.md) stays, and what it costs is their trip to memory. Amounts are now kept as cents and groups as bytes, which halves that and doubles what fits
before a second scan. Seven jobs gained 8% in one run and six gained nothing in another; `monthly_profit_and_loss` went from 24.5 to 20.2. Asking for 80 addends of a group, not 24, before
taking them in vectors changed nothing.

## Large parameters

I expected the cost to be in the pieces. But a worker decodes a parameter once for a round, and 58% of the time was the driver's, mostly in Python's parser. Long flat
containers now travel as JSON, and a large set's check needs no sort. For a set of 110,000 strs, the cluster's processor time fell from 1.0-1.2 s to 0.3-0.5 s, and
the wait from 1.4-2.2 s to 0.4-0.5 s (three jobs, one run each). A lookup of a text still takes two probes, one to intern it, for each entry of a block's dictionary.

## What is left

**Plain filters and sums still miss the target.** The 15 small-state jobs that were furthest behind take 18 ns a record beside DuckDB's 14, on 4 million records, three nodes
and four cores. `first_examples` reads on long after its `islice` is full, and `peak_throughput` probes a table that misses the cache. Also left:
interning where a text is only compared with an earlier record's; `log1p`, at 11 ns a call; and mispredicted branches in loops with state for each account.
