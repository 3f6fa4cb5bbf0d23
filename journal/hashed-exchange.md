# The exchange in hash buckets

**Problem.** On 64 machines, dealing and sorting rows took 39% of each core in the everyday mix, and each node sent 10 MB/s at 7 ns a byte. [A trial](hash-buckets.md) had a design.

**Outcome.** It is built. The 88 large-state jobs of the tuning batches' everyday mix send 1.1 bytes a record where they sent 1.8, in 82 messages for 96, with the same answers.
**Processor time on one machine fell little**: the nodes' part by up to a half, but much of that moved to the workers. The aims of 44, 54 and 82 ns a row are missed by three to seven times.
Nothing here has run on separate machines.

Times are processor ns a record on four threads of an AMD EPYC VM with a load of 75 to 150 on 32. That doubles them, and one run could differ from the next by 2.5 times. Trust the counts.

## What was built, and why so

| choice | reason | instead of |
|---|---|---|
| hashing is a property of the key column, whose encoding starts with the hash | rounds, cuts, stops, lookups, hot keys and joins are all in terms of key intervals, and needed no change | keys of (bucket, position), and a second kind of piece |
| 64 bits of hash | 80 billion rows have 2^21 buckets, which would leave 11 of 32 bits inside one | |
| one packed format everywhere, in blocks of bits | pipes, parts and spill files shrink too | bytes for dealing, and a second codec for the wire |
| a part is packed batches under a segment's footer | planning, mapping, spilling and accounting stay as they were. Every scratch table uses it, so the encoder's hasty mode went | sending buckets through the worker's pipe: five copies, some on the event loop, at every reading |
| nodes deal | a worker does not know the owners. For a usual piece of 12,000 rows, enough hands for any cluster would have a dozen rows each | dealing as rows are made |
| each run names 24 hashes | that shows a key with a quarter of an owner's share at any size of cluster. Only one that must be cut brings the sampling step back | each piece's keys over 1/64, which miss a key with five shares of 1,000 |

Three kinds of table keep the order of their values ([regrouping](../docs/internals/regrouping.md#routes)). One was a **wrong guess**: with all tuples hashed, `reciprocal_pairs` sent 4.5 bytes a record for 2.7 to 3.5,
because pairs that start with the account had mostly stayed on their nodes by luck. Runs now give their least and greatest key if those drift upwards, and it sends 1.5 to 1.9.

## Figures

Six nodes of one worker, 3 million records, thresholds as in `bench/growth.py`. Three runs each, in turn; the new build's second fell in a quiet spell. In brackets is the nodes' own part.
This is before the last two changes below.

| job | before | after | bytes a record | messages |
|---|--:|--:|--:|--:|
| `decline_runs_then_approval` | 351, 378, 364 (253 to 271) | 307, 134, 287 (61 to 156) | 11.8 to 6.8 | 346 to 206 |
| `reissue_candidates` | 794, 758, 826 (347 to 385) | 827, 412, 760 (130 to 285) | 19.5 to 12.1 | 532 to 342 |
| `merchant_underwriting_features` | 886, 928, 941 (424 to 445) | 1,071, 435, 898 (158 to 410) | 20.2 to 7.8 | 492 to 254 |
| `reciprocal_pairs` | 214, 236, 250 (132 to 153) | 274, 114, 240 (47 to 114) | 3.5 to 1.6 | 252 to 236 |
| `account_pagerank` | 234, 285, 269 (137 to 165) | 230, 124, 259 (53 to 102) | 2.4 to 1.6 | 212 to 202 |
| `shared_devices` | 126, 99, 94 (40 to 60) | 124, 40, 104 (11 to 43) | 1.0 to 0.5 | 108 to 98 |

`bench/large_state.py --nodes 3 --records 4000000`, with one worker each:

| job | before | after |
|---|--:|--:|
| `distinct_members` | 165, 157, 163 | 172, 182, 128 |
| `sorted_lists` | 455, 394, 388 | 444, 317, 428 |
| `pair_join` | 381, 335, 317 | 356, 353, 370 |
| `last_by_key` | 241, 193, 200 | 199, 202, 216 |
| `account_rank` | 175, 175, 166 | 189, 161, 169 |
| `distinct_counts` | 879, 836, 843 | 1,018, 948, 530 |

Once warm, `last_by_key` took 117 to 162 (nodes: 60 to 78) against 147 to 159 (111 to 126). Its profile is flat: grouping 12%, copying and clearing memory 15%, dealing 10%.
By itself, a row of three ints took 5 to 7 ns to pack, 14 to 17 to deal, 11 to 13 to group and 4 to show to the engine. A row with a text of its own took 120 to 160 in all.

With `job_memory_bytes=96M` on one node, five jobs took 3.4 to 8.7 times the processor time for 4 million records as for 400,000 (before: 4.1 to 10.4). Compiling flatters both.
They spilled 149, 35, 37, 48 and 0 MiB, for 182, 100, 82, 71 and 18. The table of growth in the docs, at 100 million, has not been measured again.

### Each by itself

Bytes a record, or messages, from one run with the switch off.

| switch | job | off | on |
|---|---|--:|--:|
| `short_texts_in_bits` | `merchant_underwriting_features` | 10.1 | 7.8 |
| `folds_on_the_way` | the same. The other five had nothing to fold | 8.6, 9.1 | 7.8, 7.9 |
| `clustered_runs_stay` | `reciprocal_pairs`, which varies by as much from run to run | 1.9 | 1.6 |
| `placed_without_a_sample` | `shared_devices`, messages | 114 | 98 |
| `placed_as_before` | `account_pagerank`, messages | 212 | 202 |
| `unsorted_buckets` | `merchant_underwriting_features`, the nodes' ns | 488 | 377, 410 |
| `buckets_grouped` | ns to order a row, against the radix sort: ints; texts with 16 rows each; distinct texts | 32; 42; 29 | 17; 10; **43** |

## What went wrong

- **Dealing once, straight to buckets, loses between machines.** Small hands repeat their texts and have wider blocks. Three jobs sent 6.6, 7.9 and 9.5 bytes a record with it, and 5.9, 4.9 and 8.2 without.
  It saved at most an eighth of one job's processor time. So it is kept only within one machine (`writers_deal_to_buckets`).
- **Ordering a wave's batches by position** mixed the outputs of a log in each block, where one's times met another's blanks. Keeping each run together took `reissue_candidates` from 12.1 bytes to 9.5.
- **Trying a fold on the first hands** was 8% of `distinct_counts`, which has nothing to fold: with three owners one hand is a third of the rows. A wave is now judged by all the rows of a few groups.
- A loop that stored at an index which the last load had given seemed to make the next load wait: that load had half of the samples in `EntryPicker::pick`. It is three loops now.

## Not done

- **A busy node that is taken for silent** was not reproduced. The exchange's answers now count as signs of life, and all jobs share 768 KiB on a connection. Neither is shown to cure it.
- **`dense_core`** still regroups its set of pairs in each round, because the order of that set may show. `account_rank`'s edges were in place already, in its sieve; it now samples once, not in every round.
- Writers can keep their runs, and a test deals them again, but no job asks for it. Long jobs will need the placement kept too.
- A spilled row is still written up to four times: in its run, as it arrives, in its bucket, and in its part.
- A lookup in a held collection unpacks a whole block of up to 4,096 rows, and decimals in scratch tables are texts again. Neither cost was measured by itself.

## Tests

`tests/rows` checks both orders against encoded keys, with texts that share a hash, and the folds. `tests/base/packed_rows_test.cpp` has every width, and damaged batches. The simulator's tests of lost nodes
and of 32 cells run in both orders. Their rows' notes became random, since equal ones now pack into nothing and would not spill. `tests/differential/test_buckets.py` has ranges over hashed keys, sides in the other order, and
folds that must not happen. The differential runner folds random subsets of every table that allows it.
