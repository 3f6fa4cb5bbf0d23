# Hubs in joins, lengths, and stacks that a pass made

Eight graph and regrouping jobs of unseen batches 12 and 13 timed out, or were under three times faster on 8 cores than on one.
Each pass's time, set against the whole job's, showed what was serial.

## Figures

One node on 8 threads of a shared VM, and 9 million records from `score.py --copies 60`. "Before" is the scoring at c7e0fb1.
Each "after" is one scoring, with other work on the machine's other cores. All answers were CPython's.

| job | gain before | gain after | one core, s | what is left |
|---|--:|--:|--:|---|
| `three_wallet_loops` | timeout | 4.6 | 10.4 | |
| `trading_ahead_of_blocks` | timeout | 4.2 | 16.2 | nothing; a6a8035 had fixed it |
| `common_point_of_purchase` | 1.9 | 4.0 | 1.8 | |
| `dense_wallet_core` | 2.0 | 2.9 | 16.6 | the peeling, native but on one core |
| `shared_debit_accounts` | 1.8 | 2.3 | 1.4 | the driver sorts tuples that end in a list |
| `exposure_deciles` | 2.7 | 2.2 | 0.9 | 20 passes of about 10 ms, one after another |
| `device_sharing_rings` | 1.7 | 1.6 | 6.5 | the search, native but on one core: 2.1 s of 2.8 s |
| `high_value_clusters` | partly | not timed | | union-find |

In both searches the largest item in the profile is the lookup in a hash table.

## A join that moved a container for each of its items

`three_wallet_loops` took 1.7 s on 5 copies, and did not finish in 40 s on 20. Its workers were encoding containers. The graph had
passed the size that is sent by choice, so the loop was joined, and each turn of an inner loop logged a whole dict. For a hub that
is the square of its size.

| option | outcome |
|---|---|
| read `sent[a][b]` before the join | Reasoned only. It needs a proof that the lookup cannot raise, and serves only that spelling |
| send a copy whenever a join would log a container from an inner loop | Chosen. 2.4 s on 60 copies |

A graph that cannot be sent is still joined in that way.

## Lengths

In `common_point_of_purchase`, a loop over 1,700 entries took 0.8 s of the job's 1.3 s. It wanted only the lengths of two sets,
but the larger dict was sent whole through the driver.

| tried | that pass, s |
|---|--:|
| read a length from the encoding's head, after all analysis | 0.82 |
| also, join a `defaultdict` at the leading key in place of sending it | 0.73; removed, since a loop over a dict is keyed by position |
| also, send no copy that is over four times the source's size | 0.70; removed |
| also, stop at insertions and try a join before a copy | 1.7; removed |
| turn the source's set into an int before the analysis | 0.02 |

The three wrong guesses were about the dict that was sent. The cause was the other one: while its set had to be logged, the plan
was a copy. Taking parts out of the job, one at a time, found that in seconds.

## A stack that a pass made

`dense_wallet_core` never reached the native search, for three reasons.

- The count of waiting items did not see through a stand-in.
- A held set's order was always taken to be seen later. Its uses are now read as a real set's are, and the right operand of
  `d.keys() - s` or `set(d) - s` shows no order.
- The search hands the set back filled, and an operator with a filled stand-in on its right filled its left operand too.

## Short walks after 9929fa8

`bench/compare.py` on 16 million records, in ms, alternating 9929fa8's parent with this work. The machine's load rose between
the pairs, and moved the times more than the change did.

| job | parent | this work | parent | this work |
|---|--:|--:|--:|--:|
| `follow_the_money` | 19.4 | 21.1 | 32.3 | 32.5 |
| `reach` | 15.8 | 18.4 | 23.7 | 22.2 |

Two earlier runs of this work alone gave 16.0 and 18.7 for `follow_the_money`, and 11.6 and 15.2 for `reach`.
