# A few large groups, ranks, and loops that need no order

A dict with a few large values took a table, a stage and a sort for each, and then a pass for each operator. Iterations put each dict in order before every loop over it.

Figures are for 20 million records on 3 nodes and 4 threads of a machine with a load of 40 to 60. "Without" is the same build with these switches off, in turn with it, four runs each.
Processor time is in ns a record, and differs by up to a third between runs.

| job | what it gains from | rounds without | with | ns without | with |
|---|---|--:|--:|--:|--:|
| growth_accounting | `set_families` | 58 | 2 | 106 to 137 | 43 to 54 |
| churn_by_country | `set_families` | 28 | 3 | 25 to 32 | 22 to 30 |
| ticket_size_by_category | `fused_few_groups`, `sorted_by_key` | 24 | 2 | 50 to 59 | 22 to 26 |
| latency_percentiles | `fused_few_groups` | 2 | 2 | 33 to 36 | 19 to 21 |
| three percentiles of all purchases | `selection` | 2 | 2 | 165 to 185 | 56 to 58 |
| dense_core | `loops_by_key`, `collections_without_order` | 24 | 18 | 233 to 287 | 133 to 151 |
| account_pagerank | `loops_by_key`, `kept_stages` | 62 | 46 | 193 to 219 | 111 to 129 |

The switches were turned off together, so a job's two are not told apart. Rounds are the receipt's, which leaves out those that only look through held rows: a
selection's, a sort's, and the one that finds a family's regions. Before any of this, the first two jobs took 92 and 40, and `dense_core` 34.

## Lists

| option | outcome |
|---|---|
| Count each (group, value), and keep the counts | Reasoned only. A piece has about as many rows as there are such pairs, unless the values are a few small ints |
| One table with a stretch for each group, and each operation done for all groups when the first asks | Reasoned only. Ranks could be guessed for the others, but a `sum` or a comprehension would still be a round each |
| Run the reader in the keyed stage, as for many groups | Chosen. One group is then one piece's work, unless it is large enough to [split](hot-keys.md) |
| Send a portion's items for each key as one row with a list | Built, and removed (3dfec245 has it). The kernels that it spares were no dearer than its boxes: 23 to 35 against 27 to 39 for four jobs, with twice the bytes |

`sorted(d.items())` was the usual reason that a reader could not be fused. A stage completes typed keys in Python's order, so it needs no positions at all. Tuples are grouped by their sort keys for that.
Native `sort` of plain numbers compared 32-byte records; it now sorts the words, by counting if their range is small.

A list that the job reaches by key is still a table of its own. A percentile of it is now a selection. The sample and the bracket are each about n^(2/3) items, and equal values at
the bracket's ends are only counted, since latencies and prices repeat.

## Sets

`len(current - ever)` took three rounds, and a job had thirty of them. Bitmaps in the driver would have been quickest for ints, but are work there for each member. One round that
counts the members in each region of the sets' Venn diagram answers every such size, for any typed key. With 27 weeks nearly every account is a region of its own, and merging sorted
vectors of them still beats a pass.

A set's index rides in the high bits of its rows' positions, which a gather adds for each run anyway. So pieces need not agree on numbers.

The generator's first run found that a set taken out of a family claimed to be in order. Tests with tiny graphs then showed that 60 sets of any size must not be a family.

## Order

A loop over a held dict is now planned as a keyed stage, which already kept positions. That made a top-k with a tuple for its score slower at first (6% of `account_pagerank`'s samples), since
native code turns calls away by a rank's first part, and that had become a tuple.

A set's order can only be worked out in one place, at about 200 ns a member. It is skipped where the results cannot show it. Where they could, as in a `Counter` that is only
filtered into another set, a guess from the source holds them without an order, and the job starts again if that was wrong.

That check first looked at the loop as it was lowered, where inference stops at a walk over a constant set. It missed an `append` after such a walk, which a plan does run, and gave a list in
the wrong order. It now looks at what a plan could run, and refuses any stop.

A copy for every piece used to need a source of 16 times its size. On three nodes, sending at 7 times took `dense_core` from 30 rounds to 20. At 4.2 times a turn of `account_pagerank` took
460 to 740 ms, where a join of half as many edges took 130 to 180. So it is now the number of nodes, from 6 to 16.

## Not done

- A few lists at tuple keys still take a round for each group and operation. Fused, nine of them took 2 rounds in place of 11, but 100 to 120 ns against 54 to 76, since each row is dealt by its key's bytes.
- Dicts and Counters as a few large values still take a stage each, unless their reader is fused.
- `account_pagerank` still takes four rounds a turn, with two exchanges. Its float sums must be added in the edges' order.
