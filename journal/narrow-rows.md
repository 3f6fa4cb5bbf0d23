# Narrow rows

**Problem.** After [pieces dealt their own rows](dealing-in-pieces.md), jobs with large state still took 4.6 to 17 times as long as C++ written for each. The aim was twice that, plus 3 ns, by replacing the path that a row takes.

**Outcome. The aim is missed again: these jobs gained 0 to 13%, and take 4 to 11 times the hand program's time.** The rows' format, both dealers, the folding, a bucket's order and the staging of calls were replaced. The calls between nodes, and how a part reaches a worker, were not.

## The budget

It was set before the first build, for a row of `jumps`: an int key, a position, a float and a short text. By hand that job takes 30 ns, so the aim is 63.

| touch | budget |
|---|--:|
| scan and both compiled loops | 15 |
| staged calls to columns | 3 |
| hash, deal and pack | 8 |
| worker to node, node to owner, owner to worker | 22 |
| unpack and order | 10 |
| fixed costs | 5 |

That budget has no room for today's transport, which alone takes about 60. This was known after the first profile, and it should have been replaced first.

## How it was measured

Processor ns a record, of all processes, on 6 million payments. Three nodes of two workers, one job at a time, no writes, on eight threads of an AMD EPYC VM with a load of 60 to 120 on 32.
**One build varied by up to a quarter between runs, so most of the differences below are hardly more than noise.** Each answer was compared with the starting commit's, bit for bit. A table this small gets hurried code.
Nothing ran on separate machines. "By hand" ran alone on one of those threads, which favours it.

| job | by hand | before | after | bytes between nodes, before | after |
|---|--:|--:|--:|--:|--:|
| `jumps` | 28 | 125, 135 | 117, 131 | 5.2 | 5.0 |
| `last_by_key` | | 115, 123 | 107, 111 | 5.9 | 5.9 |
| the same with a computed text for its key | | 316, 339 | 307, 333 | 4.3 | 4.4 |
| `top_chargeback_merchants` | 13 | 74, 87 | 75, 77 | 0.3 | 0.3 |
| `reach_by_country` | 37 | 144, 150 | 138, 157 | 3.0 | 3.0 |
| `pagerank` | 27 | 314 | 280, 294 | 7.9 | 7.8 |
| `common_point_of_purchase` | 50 | 254 | 239, 288 | 4.4 | 4.4 |
| `round_trips` | 78 | 486 | 480, 486 | 10.8 | 10.5 |
| `merchant_decline_bursts` | 48 | 331, 391 | 259, 260 | 13.5 | 5.0 |

Each figure is a median of three. The builds did not alternate, since the older cannot open the newer's log. "After" has that day's other changes too: the last job's gain is from its rows having fewer columns.
Two earlier pairs of runs, in turn and with only this work, gave 141 and 146 to 130 and 146 for `jumps`; 128 and 141 to 111 and 120 for `last_by_key`; 382 and 393 to 331 and 360 for `pagerank`.
In the second, `round_trips` went from 516 to 634. Smaller piles were then kept to hashed tables, and a node's dealer got a quicker test for many texts.

The steps alone, in one process, on 5 million rows. The two builds ran at the same time, twice, and each figure is the best of three.

| rows | deal and pack | unpack and order | a node deals again |
|---|---|---|---|
| as in `jumps` | 22, 22 to 19, 20 | 17, 16 to 13, 15 | 33, 32 to 19, 22 |
| seven columns | 35, 34 to 25, 26 | 22, 23 to 19, 19 | 43, 43 to 33, 30 |
| a text for the key | 47, 47 to 47, 50 | **18, 17 to 22, 21** | 42, 35 to 36, 41 |
| two outputs that interleave | 24, 23 to 18, 19 | 27, 21 to 23, 23 | 36, 28 to 17, 22 |

Those rows were padded to whole bytes, which took up to 8% more than before. Leaving the padding out cost 0 to 3 ns, and is kept. Fetching ahead in a hand's list of texts then took 7 to 9 off writing a text key.

## Plain or packed

| design | bytes between nodes: `jumps`, `last_by_key`, `round_trips` | time |
|---|---|---|
| before: a column at a time, in blocks of 128 | 5.3, 5.9, 10.5 | |
| lanes for each portion of 16,000 rows (the commit "Try narrow rows with lanes for each portion") | not measured | 2 to 13% less in five jobs and 5% more in one, in one run. The portion's arrays left the cache |
| lanes that last while rows fit, sent as dealt ("Try sending narrow rows as they were dealt") | 6.1, 7.5, 16.0 | writing took about 11 ns of the profile in place of 24, and the nodes lost as much. `round_trips` took 8% more |
| **those, and tight lanes for each block of a bucket** (kept) | 5.3, 6.2, 11.0, with padding | as above |

**A byte costs about 7 ns on one machine too.** A plain row is longer for two reasons: its position takes 17 bits where a block's differences take 11, and one outlier widens every row of the run.
So tightening a block, at about 6 ns a row, is cheaper than the bytes that it saves.

## What each change gained

In the profile of `jumps`, in ns a record. None was timed apart from end to end.

| change | before | after |
|---|--:|--:|
| staged calls lie by column, and a field's texts are marked by their codes | 8 | 3 |
| rows are read eight at a time, where the processor has VBMI. That includes reading them for their tight lanes | 7 | 3.5 |
| one count of the high bits orders a bucket, in place of a hash table, a sort of its groups and a second count | 7.6 | 7.3 |
| a hashed table's pile is one bucket, not two, so that its positions rise | 7.3 | 5 |
| a part goes to shared memory block by block, so it faults in no pages of the heap | 2.1 | none seen |

## Wrong guesses

- **That dealing and packing were the bulk.** They were a sixth. The first narrow dealer halved them, and no job got faster.
- **That a bucket's arrays fit the cache.** 23,000 rows take 1.8 MB of keys, hashes, order and columns. Ordering costs its misses, so a third of the instructions gained nothing.
- **That a header's change is cheap.** One edit of `base/packed_rows.h` compiles most of the program again, which took over ten minutes on the busy machine. So `PackedRows` still owns its bytes.

## What comes next

For a row of 20 bytes, in `merchant_decline_bursts` before its columns were cut:

| touch | ns |
|---|--:|
| a part: copying it, fresh shared pages, mapping, its checksum, and freeing | 34 |
| node to owner: encoding, frames, the socket, decoding, waking | about 31 |
| worker to node: likewise | about 20 |

1. **Stream a stage's buckets to its worker through the socket,** from the batches that the owner has. Shared pages cost the kernel about twice what a socket's hop does. Reusing them is no way out, since an earlier user's worker may still map them.
2. **Let a batch share its message's memory, and send it with one gathering write.** Each hop copies a byte three or four times outside the kernel, and zeroes it once.
3. **Stop indexing a sink whose groups hardly recur.** Opening groups is at least 42 ns of `common_point_of_purchase`, besides the probes. Its engine must be told that the calls become rows, since only then may a group repeat.
4. **Texts by value are dealt twice.** In `round_trips` the nodes spend 112 ns on that, and 17 on a sample that reads whole batches. Probably its runs' buckets do not nest well.
5. Computed texts are interned, and copied again into their column: 128 ns of the job with a text for its key.

Not tried: sending rows while the scan runs, which saves waiting and no processor time; compiled code that writes narrow rows itself; keys of several words.

## In detail, as of 0.6

### Measuring

`bench/large_state.py` runs jobs with large state as the table grows, and `bench/spilling.py` under a small memory limit.

#### Cost of a row, and growth

`python3 bench/large_state.py --records N` runs the graph, regrouping and join jobs on a narrow table, and the smallest job of each shape (`bench/workload/shapes.py`). `--check` compares with CPython.

Processor ns a record, of all processes, on one node of two workers with `job_memory_bytes=256M`, so that most of the larger table's jobs spill. The AMD EPYC VM had a load of 80 to 115 on 32 threads.
Each figure is the mean of three runs on a fresh node, the first of which compiles. That weighs more on the smaller table, so the growth is understated. Only the smaller table's answers were checked.

| job | 2 million records | 20 million | time grows by |
|---|--:|--:|--:|
| `last_by_key` | 128 | 90 | 7.0 |
| `merchant_jumps` | 296 | 236 | 8.0 |
| `distinct_counts` | 479 | 486 | 10.1 |
| `reciprocal_pairs` | 406 | 310 | 7.7 |
| `amount_percentiles` | 173 | 106 | 6.1 |
| `median_by_country` | 193 | 140 | 7.2 |
| `merchant_outliers` | 215 | 248 | 11.5 |
| `distinct_members` | 125 | 145 | 11.6 |
| `pair_join` | 217 | 296 | 13.7 |
| `sorted_lists` | 248 | 658 | 26 |

**Two took over 12 times the time for ten times the records.** `sorted_lists` has a hot key, whose list there is about as large as the limit.
Jobs with large state take four to eleven times as long as C++ written for each. The [journal](narrow-rows.md) says where that goes, and has [release 0.1](exchange-figures-of-0-1.md) on 100 million records.

#### Messages

[`bench/growth.py --fixed --jobs account_rank --methods`](../docs/internals/benchmark.md) counts what each node sends for a job, by method, on two sizes of cluster.
`jobs_test --gtest_filter='ExchangeAtScale*' --gtest_also_run_disabled_tests` counts shuffles of rows of three ints on 1,000 simulated nodes. Messages include replies.
Its rows are undealt, and the table is from before they were narrow. On 24 and 200 nodes, dealt rows then took 10 to 12% more bytes, and as many messages within 2%.

| rows | writers | owners | messages | deliveries' mean size | most that a node delivers |
|--:|--:|--:|--:|--:|--:|
| 100,000 | 998 | 1 | 0 | | |
| 2 million | 998 | 12 | 828 | 36 kB | 0.5 MB |
| 50 million | 998 | 92 | 13,676 | 114 kB | 4.5 MB |
| 6.4 million | one cell | 20 | 3,620 | 70 kB | 1.3 MB |

#### A small limit, and a lost node

`PYTHONHASHSEED=0 python3 bench/spilling.py` runs each kind of job on 16 nodes of one worker in four cells, with
`job_memory_bytes` at 40 MiB, on 10 million records of up to 2 million accounts. A job's state is what CPython
grows by when it runs the job. Every answer is checked. The second run loses a node. If the first spilled, that run counts
only if the node had spilled rows. It was last run on [release 0.1](exchange-figures-of-0-1.md).
