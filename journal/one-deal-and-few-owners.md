# One deal fewer, and few owners

**Problem.** Jobs with state by merchant, card or device set the p99 on 64 machines. There a node sent 217 deliveries and answers a second, of 10 kB on average, and a packet cost about 0.2 ms. On one machine
the nodes took a third of such jobs' processor time, in a flat profile.

**Outcome.** In the simulator a shuffle of 50,000 rows a node takes half the messages on 200 nodes, and just over a third on 1,000. On three nodes the nodes' part of most jobs by merchant or card fell by a sixth to two fifths, and whole jobs by about a tenth, and at most a quarter; with Decimals in their rows, by over a third.
**The aims of 54 and 82 ns a row for sorted lists and joins are missed**, and so is growth of 12 times.

Times are processor ns a record, on four threads of an AMD EPYC VM with a load of 80 to 150 on 32. That can double them, so two clusters ran each job at the same time on the same threads. Each had three nodes of one worker,
and the first 4 million records of a table of 20 million, so that there are 50,000 merchants. Trust the counts.

## Owners

Each owner costs a message from every sender, or about 64 where rows are forwarded. So a message's size is an owner's share over that number, whatever the table's size.

| option | outcome |
|---|---|
| a share of 48 KiB for each sender, as before | those bytes are unpacked, so a message had a quarter of them. Beyond five cells, forwarders' messages were not counted |
| four times that share | built first. 384 MB on 64 nodes took 1,914 deliveries of 61 kB. Every table under 12 MB had one owner |
| the root of bytes × messages × 48 KiB, up to 1/48 of `job_memory_bytes` | 696 deliveries of 166 kB. All messages then cost what one owner's rows do. A round on the table also waits for fewer queues |
| **half of that**, up to 1/128 | chosen, [after a run on machines](#on-320-machines) |
| no answers to deliveries | only reasoned about. It would save half of what is left, but a writer would have to keep its rows until the owners had counted theirs |

The price is a larger stage on each owner, which had 2 or 3 MB. The table is for the whole root: one shuffle of rows of three ints, in the simulator. "Off" is `few_owners` switched off, which the old rule equalled at these sizes.

| nodes | rows a node | off: owners | deliveries | kB each | on: owners | deliveries | kB each |
|--:|--:|--:|--:|--:|--:|--:|--:|
| 64 | 50,000 | 19 | 1,102 | 22 | 6 | 348 | 64 |
| 64 | 250,000 | 60 | 3,483 | 34 | 12 | 696 | 166 |
| 200 | 50,000 | 58 | 2,126 | 62 | 12 | 702 | 174 |
| 200 | 250,000 | 188 | 6,852 | 97 | 35 | 2,381 | 270 |
| 1,000 | 200 | 2 | 1,028 | 3 | 2 | 1,028 | 3 |
| 1,000 | 5,000 | 29 | 1,865 | 36 | 7 | 1,187 | 55 |
| 1,000 | 50,000 | 287 | 18,557 | 39 | 35 | 4,950 | 140 |
| 1,000 | 250,000 | 938 | 59,943 | 62 | 172 | 21,957 | 165 |

Each is one step. The last one's orders fell from 1.45 MB to 0.48. The simulator's nodes have two workers, so machines of one had up to twice the owners of "off".

Three smaller kinds of message went too, and none was counted by itself. Runs carry sketches of int and bytes keys, so sorts and tables by account seldom need the sampling step; the pairs of a check of local keys are hashed, for the same reason.
A writer whose runs are gone is not told to free anything, and asks after the job an eighth as often. A broadcast's slice is at least 256 KiB, not 96.

### On 320 machines

With the whole root, under `batch5`'s everyday mix, a node sent 35 deliveries and answers a second, of 79 kB on average. On 200 machines the old build had sent 77, of 26 kB.

**Wrong guess: that an owner of 33 MB is busy for 0.1 s.** Pieces alone took 0.2 to 0.3 s, and the same nodes forward the rows. Every job's rounds waited for them, and three jobs started again because a busy owner was taken for silent.
So shares are now half as large, and at most about 12 MB. In the simulator, 50,000 rows a node then take 1,075 deliveries of 114 kB on 200 nodes, and 6,716 of 104 kB on 1,000. That has not run on machines.

**Asking less often saved nothing there:** nodes still sent 7 questions and answers a second about jobs. Each must ask once after a job has ended, however late. Dropping a writer's record unasked would lose the outcome that a repeated order needs.

## Dealing

A row was unpacked and packed by its writer's node, by a forwarder, and by its owner. Each time a text column was hashed twice, and each row's entry missed the cache twice.

| option | outcome |
|---|---|
| **the last sender deals to buckets** | chosen. It had been kept to one machine, since small hands pack worse |
| the worker takes an owner's 16 MB as one bucket | only reasoned about. Fresh pages and cache misses would cost about 30 ns a row, as much as the deal |
| workers deal | only reasoned about. On 1,000 nodes a piece's hand for a bucket would have ten rows. It saves only a packing in order, which is cheap now that it keeps the piece's dictionary |
| **scatter each value to its hand, and then pack hand by hand** | chosen, over gathering each hand's values. Repeats and folds are found within a hand, in the cache |
| **a text is two words** | chosen. It holds up to 15 bytes, or an address and a hash. One small table replaced three ways of numbering texts |

## Each by itself

Three pairs each.

| switch | job | off | on | bytes a record |
|---|---|--:|--:|--:|
| `senders_deal_to_buckets` | `merchant_underwriting_features`, the nodes' part | 154, 178, 126 | 110, 128, 126 | **3.6 to 6.1** |
| | `last_by_key`, the nodes' part | 69, 63, 53 | 48, 50, 42 | 3.3 to 4.1 |
| `keys_without_none` | `merchant_underwriting_features` | 542, 553, 473 | 450, 482, 402 | 8.3 to 5.7 |
| | `conduit_accounts` | 84, 74, 76 | 56, 51, 51 | 1.4 to 1.0 |
| `rows_with_decimal_words` | each merchant's median amount | 280, 286, 230 | 215, 220, 221 | 4.4 to 3.0 |
| `hex_digits_in_four_bits` | `probe_then_cash_out` | | | 0.35 to 0.23 |

**The first is a trade.** A card's rows fall in three hands without it, and in a hundred with it, so its text is sent far more often. For that job it pays only if a byte costs under about 12 ns. With a dozen owners
or more the repeats are mostly lost anyway. Try the switch on separate machines before trusting it for a cluster of a few.

`keys_without_none` was found by printing each table's columns, which the debug log now does. `merchant` and `counterparty` may be None by their types, so a log that was never tried in the driver had each key twice: as an identity, and as itself.

Lists of under 128 items are now sorted by counting the lesser items, in vector loops, and a text of up to seven bytes is a whole word of a sort key. In one run of each build, sorting each account's floats fell from 48 to 31, and its
tuples of a country and an int from 263 to 69.

## What is missed

| job | aim | before | after | where it goes |
|---|--:|--:|--:|---|
| `distinct_members` | 44 | 33, 30, 37 | 30, 26, 26 | nothing is regrouped at this size. With 20 million records it is, and takes over 100 |
| `sorted_lists` | 54 | 193, 192, 213 | 179, 155, 158 | the nodes a third; a tuple on the heap for each item, and following pointers to those, over a quarter; the sort |
| `pair_join` | 82 | 89, 104, 112 | 109, 88, 96 | its dict is sent whole at this size, and each lookup misses the cache |
| `last_by_key` | | 94, 122, 111 | 78, 91, 81 | flat: dealing 10%, grouping 10%, and a dozen copies of the packed bytes |

"After" ran alone and later, and has other work on native code in it. Lists of typed columns were not built. Copies are dearer than their bytes suggest: the first write to cold memory is where their samples fall.

**A loss.** `score_auc` sorts by keys of 23 bytes. Its nodes' part was a fifth to two fifths higher in each of three pairs, and the job 6 to 22%. Such a key is hashed at each of its three packings, though few repeat. Looking for repeats
in only one hand of eight did not cure that.

[Growth](../docs/internals/exchange.md#cost-of-a-row-and-growth) has two known causes left. Spilling adds about 25 ns a row, of which the largest item is clearing fresh pages. And a job whose state passes `hold_above` changes its plan.
My guess for `sorted_lists` is that its hot key's list starts the job again; neither that nor `pair_join` was traced. A table with too many buckets for one deal now gets larger ones, of up to 4 MiB. In one pair that took
`merchant_outliers` from 589 to 540.

## Saves and parameters

`bench/in_and_out.py --records 3e5 --set workers=2`, in seconds of the cluster's processor time. A load took 0.9 to 1.4.

| | before | by columns | and dense records by pages |
|---|--:|--:|--:|
| a save of dicts | 1.1, 1.5, 1.3 | 0.35, 0.51, 0.45 | |
| a save of whole records | 9.2, 10.3, 9.7 | 4.8, 5.7, 5.8 | 2.9, 3.5, 3.6 |

**Wrong guess:** that a held record has all its columns. It has its key and those that the job names, so the first try changed nothing. Rows still pass through the driver, since nodes do not write their own.

A set of 200,000 ids still adds about 0.3 s in the cluster and 0.2 in the client. It is no longer sorted just for its least and greatest member, which was about a sixth of the first figure by a profile. That was not timed again.

## Tests

`tests/jobs/exchange_scale_test.cpp` counts messages on 200 simulated nodes. `tests/exchange/foreseen_keys_test.cpp` checks the cuts from sketches. The differential runner now folds its tables through the real dealer.
`test_buckets.py` has keys that turn out to be None, and Decimals with no word. The test across cells got smaller cells, since its few owners no longer needed two hops.
