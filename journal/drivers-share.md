# What still ran in the driver

**How I looked.** I took each process's processor time around every job of the wide set, and then wrote 30 more jobs that use a large list or dict in the ways
that analysts do. The wide set alone showed little: apart from `groupby` and the sequential loops, one job took over 200 ms in the driver. The others found more.

All figures are for 4 million records, and 3 nodes on 4 threads of an AMD EPYC VM whose other threads were overloaded. Switches were off and on alternately, three times. Wall time in ms.

| kind | switch | job | off | on |
|---|---|---|--:|--:|
| `xs[-1]` built a deferred list whole | `indexed_by_pass` | `account_summary`, hot account | 477, 584, 732 | 83, 88, 140 |
| a deque with a `maxlen` was sent every item | `last_few` | the last 20 declined records | 103, 157, 165 | 49, 56, 57 |
| a held result became objects, only to be pickled | `pickled_rows` | 200,000 tuples of 7 | 1,376, 1,412, 1,590 | 450, 458, 530 |
| | | 200,000 dicts of 4 | 993, 1,067, 1,196 | 400, 456, 470 |
| | | 54,858 records of 26 columns | 2,178, 2,434, 2,474 | 703, 753, 767 |
| CPython calls a method for each time and Decimal | `pickled_plainly` | 100,000 tuples of 3, inside a dict | 444, 624, 631 | 244, 253, 299 |

`txns[-1]` on the table itself fell from 6.7 s to 0.03. `last_few` moves work rather than saving it: the driver's 60 to 120 ms became 4, and the workers' 20 became about 110,
since every call enters the top-k.

## Records in a result

A pass reads the columns that the job names. A record that was returned then fetched each other column by a round trip of its own, which is how 50,000 took minutes.
Guessing from the source whether records are returned cannot be right for helpers and classes, so the fetch is batched instead. A miss takes the living records
made just after it, 64 at first and 16 times as many each time. Over 1,024 keys it is a round of a copying program, since a page is read by one thread of each node.

**Columns lost to a plain pickle.** I expected the client to be quicker on columns. For those 54,858 records, `pickle.loads` of a stream written straight from the rows took 174 ms.
Making the same namespaces from columns that were *already Python lists* took 178 to 257 ms in three ways, and making the lists 91 more. The cost is the objects, so
the stream stayed a pickle, which any client of the HTTP interface can still read. Pausing the client's collector changed nothing.

**The target of 0.3 s for 50,000 records is missed**, at 0.7 on that machine. The pass is 50 ms. The rest is flat: the client's objects, the fetch that decodes every block of the other columns,
and copies between three processes. Naming every column in the job, so that nothing is fetched, was no quicker.

## Top-k with Decimals

With `hold_above` lowered to imitate a table five times as large, `merchant_settlement` took 30 µs for each entry of its sorted head. A quarter of that was comparing
Decimals as rationals, and half was a second round to keep displaced calls, which such keys had kept anyway. Without both, the job fell from 425-636 ms to 231-385 (runs minutes apart). I first also let native code drop displaced Decimal keys,
and saw before testing it that the two changes together would miss a `TypeError`.

## Tried, and left alone

- **A lower `hold_above`.** At 8,192 in place of 32,768, of 21 jobs with middling state the driver's time fell in about half. Total processor time rose fourfold in one, and by 30 to 80% in four.
- **The cost of a new source** is 13 ms of the driver, over 52 jobs: 18% planning, 11% compiling the source, 7% rebuilding the job and 7% checking for traces. No part stands out.
- **Sharing a scan** between aggregates over one list. Six of them take 115 ms, and 34 when fused by hand. Each pass reads only its own columns, so the loss is 2 to 3 ns a record for each.
  Of the wide set only `account_summary` has that shape. It needs later generators lowered before they exist, and was not built.
- **Saving on all nodes.** Flat rows now stay in columns (`saved_by_columns`): 960,000 tuples of 5 took 2.3 and 2.6 s, and take 0.54 to 0.67. They still pass through
  the driver and its node. Holders of a scratch table would have to stage the load's pages themselves.
- A dict inside another dict with constant keys, `random.sample` of a held list and `zip` of two deferred lists still bring every entry to the driver.

## One loop for trying again

A pass was tried in four nested loops: over lowerings, over cautions, with and without regrouping, and over traces. Each had its own exceptions. Now `run_pass` tries once and
names a remedy, and a `Strategy` holds what has been given up. Every try lowers the loop again, which costs about 0.3 ms and needs no list of what a remedy invalidates.
Widening a log's columns and ordering a sum's addends still repeat a round inside a stage, since starting the pass again would repeat the stages before it.
