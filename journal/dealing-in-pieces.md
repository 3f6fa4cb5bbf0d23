# Pieces deal their own rows

**Problem.** Jobs with large state take 6 to 43 times as long as C++ written for each, on the same segments and through a socket. A piece packed each row. Its node unpacked, dealt and packed it again,
and that was the largest single cost: about 50 of the nodes' 100 ns in `jumps`. The aim was twice the hand program's time, plus 3 ns.

**Outcome. The aim is missed: these jobs still take 4.6 to 17 times the hand program's time.** The nodes' share fell by 26 to 58%. The workers took on part of that, so whole jobs gained 5 to 23%, and one lost 12%, which is within the noise.
The path was changed in place: the rows' format, the calls and the stages are as they were. Compiled code does not write rows itself.

## How it was measured

Processor ns a record, of all processes, on 7.5 million payments (int keys; 150,000 merchants; one account has 5%). Three nodes of two workers, one job at a time, no writes, on eight threads of an AMD EPYC VM with a load of 40 to 160 on 32.
**The same job varied by up to a half between runs, so a difference under 15% means little.** Only the nodes' column is clear of that. Each answer was compared with the starting commit's, bit for bit.
Nothing ran on separate machines.

| job | what it keeps | by hand | before | nodes | after | nodes |
|---|---|--:|--:|--:|--:|--:|
| `jumps` | the last amount at each merchant, read by the next payment | | 183 | 90 | 140 | 50 |
| `last_by_key` | the last time at each counterparty | | 95 | 43 | 74 | 18 |
| `reach_by_country` | three sets for each country | 37 | 213 | 74 | 171 | 32 |
| `merchant_decline_bursts` | each merchant's records, then sorted | 46 | 447 | 169 | 408 | 106 |
| `round_trips` | lists by a pair, joined by the swapped pair | 74 | 638 | 294 | 609 | 213 |
| `pagerank` | float sums by counterparty, in each of several passes | 29 | 426 | 190 | 358 | 114 |
| `top_chargeback_merchants` | two counts for each merchant | 13 | 90 | 34 | 101 | 24 |
| `common_point_of_purchase` | two sets for each merchant | 52 | 300 | 77 | 281 | 57 |
| `shared_device_rings` | a set and a count for each device | 12 | 511 | 87 | 200 | 54 |

Medians of three. "Before" is `eab742bf`. "After" also has that day's pilots and new hash of words, which are most of the gain of `shared_device_rings`.
With `job_memory_bytes=64M`, two runs each: `jumps` 209 and 248 before, 198 and 178 after; `common_point_of_purchase` 407 and 356 before, 349 and 369 after.

## The budget

For a row of `jumps`: an int key, a position, a float and a short text. The budget is what would fit twice a hand program. It was set only after the first build, which was a mistake: it shows that dealing was too little to change. The other column is from a profile, in which this machine took 1 to 2 ns for a plain pass over one column.

| touch | budget | now |
|---|--:|--:|
| from compiled code to columns (staged cells, `ColumnBuilder`, `make_rows`) | 0: written in place | 11 |
| hash, deal and pack (`rows/hands.cpp`) | 6 | 22 |
| to the node, through a socket | 3 | 9 |
| on to the owner | 5 | 20, with its batches' bookkeeping |
| into a part that workers map | 3 | 13 |
| group | 5 | 8 |
| unpack, in key order | 4 | 12 |

## The design

**A piece must choose buckets before anyone knows the table's size or owners.** Three ways were weighed:

| way | why or why not |
|---|---|
| the driver sends cuts | it has none for a first pass, and cannot know how many rows will come |
| each piece sorts its run, and readers merge | the sort costs more than the deal that it saves, and a batch would be read by two buckets' readers |
| **buckets that nest** (built) | a bucket is the keys or hashes that begin with certain bits. Writers need no agreement, and no message changed |

A batch already said which keys it may have, so nodes only had to stop reading it. An owner cuts where few batches straddle (`cuts_between_buckets`). A writer that chose otherwise costs one more deal, and never an answer.

- Hashes take their high bits. Values are parted on a sample of the first portion, always at the first bit that varies. The first version shifted ints by a fixed amount, which served neither texts nor skewed ids.
- `Hands` keeps 128 rows for each bucket, row by row, and packs them when they are full. Those blocks are the format's own, so a batch is made by copying them.
- Batches of a few hundred rows were ruled out by an estimate of 2 µs for each in the nodes. So a run has one batch for each bucket, and neighbours with under 1,024 rows are joined.
- Nodes still fold, now with all their rows of a bucket at once. They skip the next 32 buckets of a wave if under a fifth of the rows go.

The nodes' own `Dealer` stays. It is the second level, for batches that straddle, for large clusters and for folding.

## What each change gained

| change | by itself |
|---|---|
| pieces deal (ints and hashes) | the nodes' ns, in two pairs of runs: `jumps` 99 and 114 to 61 and 62; `merchant_decline_bursts` 263 and 210 to 128 and 139; `pagerank` 203 and 225 to 122 and 135. Whole jobs: from a loss of 17% to a gain of 24%, with a median of 11% |
| texts in the order of their values are dealt too | the nodes' ns in `round_trips` had not moved, and then went from 417 to 228 |
| a reader gathers a whole column as soon as it is unpacked | in the profile, 20 to 9-11 for seven columns. Gathering each batch from all columns had fetched a line many times |
| a bucket with few texts shows one dictionary | about 7 in `jumps`, in the profile |
| a bucket of one key gives its positions; messages of 192 kB from workers; no thread for a wave that is only passed on; identities and texts a column at a time; words by value are grouped as hashes are | not measured apart. The nodes' ns in `reach_by_country` fell to 32 only with these |
| a sink's index lists its used slots | nothing, at first: the cost was moving the keys that stay. It now forgets only when two thirds can go. Not measured apart |

**It costs bytes.** In the simulator, with 50,000 rows of three ints from each node, dealt rows take 10% more bytes on 24 nodes, and 12% more on 200. Messages are the same within 2%. Probably a bucket's positions lie
further apart, and there are more batches. At 7 ns a byte between machines, that is about 5 ns a row for each hop. The other tests of `ExchangeAtScale` write undealt runs.

## What failed, and wrong guesses

- **Wrong guess: that the nodes' deal would vanish.** Most of it moved. The room for 256 buckets is 1 MB for four columns and 1.8 MB for seven, beside a second-level cache of 1 MB. Scattering seven columns costs 20 ns. Fewer buckets would move those misses to the reader.
- **Hashing rows by a tuple, and copying their side** (the commit "Try hashing rows by a tuple whose side is in the order of its values"). `round_trips` took 593 and 730 with it, and 685 and 664 without. Two of the benchmarks' plans gained two steps each and moved 29 and 40% more rows.
- **Wrong guess: that the round which is given up matters for processor time.** It read 8,000 to 170,000 records of 7.5 million. The pilot saves most such rounds, but now only from about 16 million records. It still flew when the table above was measured. A table that outgrows its limit is still not flushed as rows.

## What comes next

The profile is flat again, and follows the bytes of a row. In order of the likely gain:

1. **Narrow rows.** Give each column of a run a base and a width, and deal rows of two or three words. That shrinks the buckets' room threefold, removes packing by blocks, and lets the reader gather each row once. Compiled code could write such rows itself.
2. **Fewer columns.** A kept record carries its table's whole key, so `merchant_decline_bursts` moves seven columns where the hand program moves two words. Dropping them needs a proof that the stage never compares, hashes or returns a record.
3. **Tuples as keys.** A row has the tuple's identity as a text, and its items too. A key of several word columns would remove the text from dealing, sorting and joining, which is about a third of `round_trips`.
4. **Folds that hardly shrink.** A new group costs about 40 ns in `open_group` and the index. In `common_point_of_purchase` most calls open one. Such a sink should list its calls.
5. **Copies.** A packed byte is still copied about a dozen times. An owner could write a part straight from its batches, and a decoded batch could share its message's memory. The fresh pages of a part cost 6 to 24 ns a row.
6. **A bucket of a few keys with folds** is still read twice, since folding loses its positions.

Not tried: sending rows while the scan runs; a plain form against the packed one; one entry for all state at a key; ten times the records.
[Narrow rows](narrow-rows.md) took up the first of these.
