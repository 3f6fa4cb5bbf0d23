# Rows without boxes

**Problem.** A row of large state cost 200 to 700 ns of processor time, where DuckDB's costs some tens. [An earlier try](cost-per-row.md) ended with a flat
profile and about 15 copies of each row.

Figures are processor time in ns for each record of the wide set's table: 4 million records, three nodes on 4 cores, one draw of each job's parameters, and the
best of two to four runs. **The machine had a load of 40 to 130 on 32 cores**, and one build's runs differed by up to 1.5 times. So only large steps mean anything.

## What the profiles showed

| where | what |
|---|---|
| pieces | Every str, time, bool, None and Decimal became a `Value`: 32 bytes, and an allocation for text. Every tuple was made on the heap, taken apart by the sink, and marked by each collection |
| pieces | A sink's table grew with the piece, so each new key missed the cache in the index, the atoms and the collector |
| the first round | A log of 200,000 groups is under the limit in each of 14 pieces, so a whole scan ran before a merge found it too large |
| nodes | Dealing gave each row its own copy of its text. Sorting compared texts row by row, and each block of a part hashed and sorted them again |
| plans | `if k in seen: ...` and `seen.add(k)` were two calls, and so two rows with a tag. A field that was both key and value had two columns |

## The steps

| job | before | flat columns, staged calls, portions, forecast | dealing and sorting by entry | packed rows, fewer nodes, fields once | joined calls |
|---|--:|--:|--:|--:|--:|
| `card_testing` | 1,166 | 753 | 416 to 633 | 387 to 490 | 157 |
| `cards_left_declined` | 507 | 134 | 75 to 138 | 101 | 78 |
| `reciprocal_pairs` | 429 | 324 | 164 | 192 | 141 |
| `duplicate_transaction_ids` | 88 | | 40 to 58 | 36 to 46 | 18 |
| `pass_through_accounts` | 252 | 279 | 164 to 215 | 175 | 147 |
| `account_pagerank` | 488 | | 214 to 345 | 250 to 317 | 229 |

The last two columns also have other changes made meanwhile, mostly to strs in native code.

- **Flat columns.** A `ValueColumn` may be words with None flags, or words and a dictionary. Merges hash and compare those directly.
- **Staged calls.** Compiled code writes a call's cells to a buffer of 16 KiB, and the sink takes it a column at a time. A text field goes as its code.
- **Portions.** The sinks are emptied into rows every 8,000 calls. That suits keys that follow the leading key, such as cards, and keys that never repeat. Keys drawn
  at random from a middling number would hardly be combined, so a sample of each portion's groups is looked for in the next, and portions grow if they are found.
- **The forecast** compares the records that each doubling of a sink's groups takes. Judging at 2,000 groups took `abnormal_decline_hours`, which has at
  most 4,416, for large: four rounds and 44 ns. At 4,000, and with a margin of 1.5, it takes one round and 17 ns. The tables here are from before that change.

## What each gains by itself

On the last build, with one switched off by `CHUNKWISE_WITHOUT`; the best and the worst of three runs. "Daily cash" sums floats by account and date.

| without | `card_testing` | `cards_left_declined` | daily cash |
|---|--:|--:|--:|
| nothing, run first and last | 190 to 243 | 86 to 136 | 30 to 37 |
| `joined_calls` | 452 to 481 | 94 to 148 | 31 to 36 |
| `fields_once_a_row` | 247 to 337 | 85 to 94 | 32 to 64 |
| `spread_calls` | 272 to 282 | 146 to 161 | 36 to 46 |
| `staged_calls` | 266 to 347 | 95 to 102 | 38 to 76 |
| `forecast_groups` | 204 to 229 | 103 to 139 | 39 to 43 |
| `rows_in_portions` | 187 to 230 | 90 to 97 | 31 to 33 |

**Portions gain no time** once tuples are not made, here or on 20 million records. They stay because a piece then holds its rows only in their packed form; that has not been measured.

`listed_entries` keeps no table for the state of a leading key, which is logged once. That spares a deep copy of each entry that is an object or a dict. In two alternating
pairs it took `pass_through_accounts` from 175 and 172 to 128 and 127, and `rfm_segments` from 221 and 233 to 135 and 135. Entries of scalars gain nothing that shows.

## Ten times the records

One node on 4 cores with `job_memory_bytes` at 400 MiB, so that it keeps 100 MiB of rows in memory; the best of two runs.

| job | 2 million | 20 million | processor time grows by |
|---|--:|--:|--:|
| `card_testing` | 164 | 272 | 16.6 |
| `cards_left_declined` | 79 | 78 | 9.8 |
| `reciprocal_pairs` | 135 | 143 | 10.6 |
| `duplicate_transaction_ids` | 20 | 15 | 7.4 |
| `peak_throughput` | 49 | 26 | 5.2 |
| `top_merchants` | 36 | 70 | 19 |
| `merchant_settlement` | 37 | 176 | 48 |

With 8 GiB `card_testing` took 209 to 274, so spilling is not most of its growth. Cutting its 600 MB into 128 parts and not 512 changed nothing (200 and 206 against 209).

The last two cross `hold_above`, with 50,000 merchants, and then each addend is a row. `merchant_settlement` also ranks its entries by a Decimal, which was compared as a
fraction; comparing words took it from 171 to 121 and 137. With `hold_above` at 128,000 it stays in the driver and takes 38, while `top_merchants` takes 80. So the limit is probably too low for
sums of Decimals, and about right for floats.

## Wrong guesses

- **That the nodes were bound by memory.** A copy costs 0.02 ns a byte in the cache and 0.12 outside it, and a row made about 15. Packing should take a row of two ints from 16 bytes to 7, yet it
  **gained nothing that this machine could show**. It stays because a real network carries those bytes, which has not been measured, and
  because it replaced the separate packing of spilled rows.
- **That the node's code was five times slower in the cluster than alone.** On one thread, unpacking, dealing, packing, sorting and encoding took 19 ns for a row
  of two ints, 60 with a text key that repeats 16 times and three more ints, and 130 with a text key that never repeats. The cluster seemed to take 165 and 490 for the first two. Printing
  each table's size showed twice the rows that the job has records. That found the joined calls, which gained more than all the work on the nodes. Count the rows first.
- **Smaller waves and parts**, to fit the second-level cache. On that thread 512 KiB cost the same as 1 MiB (19, 59 and 132 ns), and 256 KiB mostly more (33, 78 and 127).

**A wrong answer on the way.** Keeping a repeated field once was first done for every sink. In `d[x] += x` the total is then read from the key's column. No case had that,
and one of 1,000 new random jobs did. It is now done only for calls with no fold.

## Designs that were only reasoned about

| option | why not |
|---|---|
| Deal by a hash of the key, and group in a hash table | A table is read again by key: by pages, as a side, and beside the job's own table. Sorting a part takes 5 to 15 ns for a row with an int or a repeated text, which is about what a hash table would |
| Rows laid out one by one, and not by column | By estimate, dealing would save 8 ns twice, and turning them into columns and back would cost 15 |
| Sort each portion, and deal by slicing | On 1,000 nodes a slice has a few rows after two hops |
| Each piece writes rows once it finds its log large | At 200,000 groups no piece does. A merge would also have to keep folded calls apart around each run |
| Totals, not addends, as the rows of a Decimal sum | Whether that rounds differently depends on the entry's value, which only the next stage has |

## Nodes, and losing one

A table had another node for each 256 KiB. It now has one for each 2 MiB times the workers, so a table of some megabytes takes no sample and is dealt once.

A job waited 1.2 s for a node that was down before it started again, even if it had run for 50 ms. It now waits no longer than it has run, which is at most twice the
cost of the better choice. On three nodes, with a regrouping job of 0.1 s running again and again, the worst wait was 0.32 and 0.34 s when a node was killed, and 0.98 and 1.00 s when
one was paused, where a plain scan waited 0.9 s. It still starts again from the top. Recomputing one node's share needs the same positions a second time, and those depend on where pieces and
portions were cut. It also needs every sender to keep its runs after dealing them.

## Still open

- The round that learns that a log is large still runs, though only for its first few thousand groups.
- A tuple key is stored twice, as its identity and as its items, and is sorted as text.
- An entry that is a list or an object is still encoded one by one.
- A gather still has up to three steps that each end everywhere, and a slow holder of a part is not hedged, as there is no other copy.
