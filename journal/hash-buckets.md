# Hash buckets in place of sorted parts

**Problem.** By hand, through an encrypted socket, distinct members, sorted lists and a join take 22, 27 and 41 ns a row. The aim is twice that. The idea was to partition by hash into buckets that
fit the cache, and to keep each key's order by joining a bucket's runs in piece order, with no sort.

**Outcome.** Buckets cut the nodes' steps to a third for int keys, and to under half for texts. They have [since been built](hashed-exchange.md); this entry is the trial. The aim is missed, and buckets alone would
not reach it: half or more of most of these jobs is in the workers. Two smaller changes were kept.

All figures are processor time on 4 million records, on four threads of an AMD EPYC VM with a load of 100 to 180 on 32. That about doubles them, so read ratios. The jobs are in
`bench/workload/shapes.py` and `large_jobs.py`, and `bench/large_state.py --nodes 3 --records 4000000 JOB` runs one.

## Where the time goes

After [the one-step shuffle](shuffles-and-broadcasts.md) and the changes below, on three nodes, in ns a record:

| job | in all | the nodes | the largest costs |
|---|--:|--:|---|
| `last_by_key` | 90 to 118 | 63 to 85 | none has over 6%: sorting, routing, copying to hands, and writing segments to shared memory |
| `sorted_lists` | 244 to 295 | 97 to 115 | the same, and in the workers a tuple for each item, and their collection |
| `pair_join` | 179 to 194 | 57 to 66 | its dict is sent whole at this size. Searching it and hashing tuples are a fifth |
| `distinct_members` | 91 to 151 | 6 to 18 | little moves: 85% is the workers' general sets |

The last two rows are from before those changes, which do not touch them. The nodes' profile is flat, because a row's bytes are copied well over a dozen times: into a pipe and out, to hands, into
a message and a frame and out of both, to hands again, unpacked, gathered, packed, joined, and into shared memory. That last copy is the largest item where rows are wide: 12% of `median_by_country` and
`merchant_jumps`, mostly the kernel finding and clearing pages.

## The trial

The commit "Try hash buckets on the rows of real jobs" has it, and the next removes it. With `CHUNKWISE_BUCKET_TRIAL` naming a file, one node takes the runs that real pieces wrote through both designs, with
the product's own packing and dealing, before it goes on as usual. A bucket is 1 MiB unpacked. Medians of 5 to 10 runs, in ns a row:

| step | `last_by_key`: 3 ints | `sorted_lists`: 4 ints | `distinct_counts`: a pair's identity, 3 ints |
|---|--:|--:|--:|
| deal by cuts to three nodes | 9 | 11 | 27 |
| deal by cuts to parts | 14 | 23 | 31 |
| unpack and sort | 11 | 10 | 43 |
| write a segment | 8 | 10 | 35 |
| copy it to fresh shared memory | 7 | 7 | 13 |
| **sorted parts** | **48** | **61** | **149** |
| deal by hash, once | 7 | 9 | 28 |
| unpack into reused buffers | 4 | 4 | 6 |
| number the groups | 3 | 3 | 29 |
| make each group's rows adjacent | 3 | 3 | 3 |
| copy as many bytes to reused memory | 0.4 | 0.6 | 1.2 |
| **buckets** | **17** | **19** | **67** |
| for comparison: deal by cuts, once | 16 | 28 | 32 |
| a further hop, to 32 hands by hash | 7 | 8 | 26 |

No key's rows were out of order in any bucket, in these jobs or in `merchant_jumps`. The hottest merchant made one bucket of 9 MiB. Reading a bucket in a stage was not measured, nor were pipes and messages, which both designs have.

**Wrong guess: that the sort is the cost.** For ints it takes 6 or 7 ns beyond unpacking, and grouping by hash takes 5.5. The gain is from dealing once, from a cheaper route, and from
writing no segment into fresh pages. So a stage may as well go on seeing one key at a time, and needs no table of its own for a bucket's keys.

**Bytes matter more on separate machines,** where each costs 7 ns of a core on each hop. After dealing to 32 hands:

| bytes a row | `last_by_key` | `sorted_lists` | `distinct_counts` |
|---|--:|--:|--:|
| as sent today | 8.1 | 12.1 | 14.2 |
| in blocks of 128 numbers, each with its own base and bits, or as differences | 5.7 | 8.7 | 10.9 |
| with zstd at level 1 | 6.1 | 10.4 | 9.4 |
| ns that zstd takes, both ways | 29 | 44 | 77 |

So two hops cost these rows 110 to 200 ns there, more than all the steps above. zstd costs two to four times what it saves on a hop. Blocks would save 17 to 24 ns a hop.
The commit "Try packing sent rows in blocks of bits" has such a codec, with tests, and the next removes it. On made-up rows like those of `last_by_key`, in the cache, it took 8.1 bytes to 5.4
for 8.1 to 8.3 ns both ways (three runs). That would leave a gain of about 10 ns of a hop's 57. It has not been connected, or run on separate machines.

## The design that followed

1. **Blocks on the wire**, for clusters of several machines. Call that codec in `ScratchStore::send` and `deliver`, off the node's thread, with a flag in `Deliver`. Only the sender needs the schema.
2. **A key of (hash, group, position).** Give `GatherRequest` a flag for tables that only a keyed stage reads, or that are joined to such a table. Their order of keys is never seen. The hash must be of
   the group column, which already makes `1` and `True` one. Sorts, held lists and tables that stay in place keep cuts.
3. **Placement without a sample.** With B = bytes / 1 MiB, a row's bucket is `(hash >> 32) * B >> 32`, and each owner has a stretch of buckets. A side with the same owners is then joined where it lies.
   A writer deals to buckets if there are up to about 500. Otherwise it deals to cells or owners, and the next node goes on. At 1,000 nodes that is two deals of 32 and 32 × 16 hands, where today has three.
4. **Hot keys.** Pieces report any key with over 1/64 of a run's rows. Such a key gets buckets of its own, cut by position, unless the table asks for whole keys. Without this, hashing loses what cuts give today.
5. **Order.** An owner orders a bucket's batches by their first position (`PackedRows::start`). The trial had one node. A writer's wave spans several of its pieces, with other nodes' pieces between
   them, so a hand must end where a run does, or keep a list of such places. Several outputs in one table may also interleave. So check that each group's positions rise, and sort that group if not.
6. **A piece is some buckets.** The worker gets their packed batches in a buffer that it reuses, and unpacks and groups them itself, behind `RecordSource`. No segment is written. Sealed memory cannot be reused
   for another user, which is why the buffer must be the worker's. A spilled bucket is written once, where a row is written up to three times today. A stop's key becomes (bucket, position).
7. **Fold in forwarders**, for sums of ints, firsts and lasts. Pieces fold already. This was not tried.

Such a placement follows from the runs' sizes and hot keys alone. So if writers retain their runs, any node can be dealt a lost or slow owner's buckets again, with no sort.

## What was kept

| change | by itself |
|---|---|
| a table of high bits finds an int's cut, and a hot key's hand is settled once for each batch (`rows/head_search.h`) | dealing `sorted_lists` to parts fell from 23 to 16 ns a row, and `last_by_key` stayed at 14. The nodes' part of the first job fell from 106-120 to 97-115 |
| lists of 128 items or more are sorted by the rows' radix sort (`radix_sorted_lists`) | comparing was 19% of `sorted_lists`. With the row above, that job fell from 307-357 to 244-295, in nine runs each |

`last_by_key` (93-115 before, 90-118 after) and `merchant_jumps` (297-378, 307-363) did not change.

## What was dropped

- **Probing a sent dict where its encoding lies**, from the snapshot `91e379a`, where it took a pass with 366,000 entries from 38 core-seconds to 22. The commit "Try probing a sent dict where its encoding lies" has the port and
  its tests. Each lookup hashes and compares its text, where a built dict compares one word. With 60,000 entries, `text_lookups` took 166 and 167 ns against 132 and 139, and with a lookup for every record 247 twice against 200
  and 212. That was one pair of clusters each. It should pay where a worker makes fewer lookups than there are entries, so choose by that, or build the dict after so many lookups.
- **Cheaper sort keys**, with no `Value` for a text and no 128-bit conversion for an int. `merchant_jumps` did not show it.
