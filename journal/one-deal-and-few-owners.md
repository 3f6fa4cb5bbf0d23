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

[Growth](narrow-rows.md#cost-of-a-row-and-growth) has two known causes left. Spilling adds about 25 ns a row, of which the largest item is clearing fresh pages. And a job whose state passes `hold_above` changes its plan.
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

## In detail, as of 0.6

### From pieces to a table

A piece writes a **run** of rows, which stays on its node; its result only names the run. The driver
then names the runs of the results that it accepted, with each run's first position. So a run from a
retry, a hedge or a wrong guess is never read, however it was cut.

Rows are **packed** in batches of a few thousand, which are kept, sent, spilled and handed to workers as they are (`base/packed_rows.h`).

A batch is **blocks** of up to 128 **narrow rows**, which all have one width. Each number is in a **lane** of its row (`base/narrow_rows.h`, `base/chunk_format.h`).

| values | take |
|---|---|
| numbers | the bits that the block's range needs, or that of its differences |
| Decimals of up to 16 digits; floats of whole hundredths; times of whole seconds or milliseconds | the bits of that count |
| a few texts | a code |
| other texts | mostly one copy in each batch. To be sent, those of up to 40 bytes keep only the bits in which they differ: four for a hex digit |

A piece **deals** its rows as it makes them, to up to 256 **buckets** (`rows/run_dealer.h`). A bucket has the leading keys, or their hashes, that begin with
certain bits, so all pieces choose much the same ones without being told. A small run joins neighbouring buckets. Where keys are few, a bucket of one key also says which positions it has, so that a hot key is cut between its runs.
Rows are left undealt if they are very few, very long, or nearly in order.

Pieces and nodes deal in the same way (`base/row_packer.h`). The lanes are guessed from the first rows, and widened when later ones do not fit. So a row moves to its bucket as a word or two, and gets its block's
tighter lanes while it is still in the cache. A column of many texts takes a slower way beside the rows, in which a text of up to 15 bytes is two words (`base/text_ref.h`).

A batch knows which keys it may have. One that lies between two cuts is passed on without being read.

#### Placement

A table is in the order of its key. The leading key may be **hashed**: it then sorts by a 64-bit hash first, so each key's rows are
together and in order, but the keys do not rise (`Column::is_hashed`). Intervals, cuts, lookups and joins work alike in both orders.
[Regrouping](../docs/internals/regrouping.md) says which tables are hashed.

A table gets as few **owners** as its bytes need, starting with the driver's node. Each owner costs a message from every sender, so for a large table their number follows the root of its bytes.
That weighs all those messages against the time for which one owner is busy. An owner's share is a small part of `job_memory_bytes`.

A node's **seat** is its place in its cell. In a cluster of more than a few cells, owners take the driver's seat in every cell, then the next seat, and so on. An unusually small cell comes last. Each cell then has only a few, and other jobs' rounds
go to their ranges' other holders. In a smaller cluster they go cell by cell. [Spared](../docs/internals/jobs.md) nodes are passed over.
In large cells, so is a node that is a range's last free holder, until there are no others.

Each run comes with a few **sketches** of its leading keys: the start of a hash, an int or time, or the start of a sort key (`base/key_sketch.h`).
The first of these that applies gives the cuts:

| table | cuts |
|---|---|
| its runs' keys hardly overlap | it **stays in place**: each node gets the intervals of its own runs, and only stray runs are dealt |
| hashed | even parts of the hashes. A key that recurs among the sketches is weighed |
| by value | from the sketches |
| one with a hot key to cut, or with too few sketches | from a **sample** that the writers give, which costs one more step. With whole keys, and the columns and about the rows of an earlier such table, it takes that one's |

A held dict's entries stay in place. So do a held list, rows at the source's leading key, and rows by a tuple that starts with it. They move if the table would be far more uneven than
a spread one, or would leave little on each of many nodes.

A table that moves takes the nodes and cuts of one that the job already has, if that is even enough, so that joining them moves nothing. A cut falls inside a value of the leading key only if that value
is over half a node's share, so a hot key is spread by position. A table whose state cannot be carried across a cut asks for whole keys. Its pieces then begin where keys do, even inside a block.

#### The shuffle

A holder whose runs are tiny sends copies with its answer. Its head keeps them, or passes them on to the driver's node if the whole cell's are that small (`jobs/small_runs.h`).
The table is then gathered from those nodes, unless one is gone. So on 1,000 nodes a table of 100,000 narrow rows takes no message at all.

Other runs are **shuffled** in one step, which a node takes once however often it is asked. The driver's node sends one message to each cell for it. A batch that straddles a cut is dealt again, in waves on the
node's `cpu_threads`, into a **hand** for each interval of keys. Writers and forwarders also read a bucket to [fold](../docs/internals/regrouping.md) its rows, where that is exact and for as long as it pays.

Rows wait until those for one node make a large message. Only a few megabytes are under way from a node or to one, and less on one connection, so other traffic does not queue behind them. An answer to any of these calls counts as a sign of life.

| rows go | when |
|---|---|
| straight to their owners | within one cell or seat, or in a cluster of a few cells, unless the next is cheaper |
| through a few **forwarders** among the owners, which pool them | the messages saved cost more than sending the rows twice |
| through the node of the writer's cell in each owner's seat | in a larger cluster |
| through the node in the writer's seat of each owner's cell | instead, if the owners take fewer cells than seats, or if one cell has written so much that a forwarder there would get three owners' shares |

A forwarder deals rows as they come, and waits only for its own writers. So a node has at most about 160 peers, and 62 in a cluster of 32 cells.

Runs are used up as they are dealt.

#### Parts

An owner makes its **parts** when the table is first read, so a round that runs there needs no message for it. It checks that it has as many rows as it was sent. A part is a few megabytes of
rows, still packed, in memory or a file that workers map (`exchange/part.h`). Pieces begin at its blocks.

| rows | a block is | the node |
|---|---|---|
| sorted already | a batch of up to 4,096 | copies it |
| for one stage | a bucket, in no order. The worker orders it in its cache, mostly by one count of its keys' high bits, and unpacks one column at a time | copies its batches |
| of a sort, or another held collection | a batch of up to 4,096 | sorts each bucket, and packs it |

An owner cuts its rows where their batches end, and deals the few that straddle. If a hashed table's rows must be dealt again anyway, as in a large cluster, their last sender deals them straight to the owners' buckets. A bucket that turns out far too large
is cut again, by position if it is one key's.

### Reading

- A round on a scratch table runs where its parts lie, so iteration keeps its state in place.
- A **side** is a scratch table that is merge-joined to the source by the start of its key. If only one of the two is hashed, the driver first has the side copied in the other order, once. A holder
  fetches only the rows that its share's keys reach, and keeps them for later rounds. In a cluster of more than a few cells, a side of the job's table may be small, with far fewer owners than there are cells.
  One node of each cell then fetches it for the others.
- A round carries only the part of each table's placement that its receiver needs.
- A **scattered** page looks up many keys with one message to each holder, through the heads.
