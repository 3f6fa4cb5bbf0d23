# Regrouping: a log's replay is one more loop

State at a key other than the leading one was replayed by the driver, one call at a time, and every large dict ended up there.

## The design

| option | outcome |
|---|---|
| Slice the loop three ways: project the key, run the state by key, join the results back by position | Reasoned only. It needs three new slices, and separate code for large sinks, joins and tangled state |
| Plan the loop with the other key as its leading key, and sort all its calls by position afterwards | Reasoned only. It handles one key, and no carried state beside it |
| Make the log a table, and plan its handlers as a loop over that table | Chosen. Large sinks, joins, chains of keys and union-find are all routes of one mechanism |

The first 18 test jobs that reached it were right on the first run. It also covered a case that was not designed
for: a test's "tangled" loop, which read one key and wrote another in separate steps, became parallel.

Whether a log is large is found by running the round with a limit and running it again. Letting each piece decide was the
first plan. It fails for dicts by account, which are small in every piece. It is also wrong for folds: a merge would join the
calls of two small pieces across a large one between them.

## Figures

16 million records with 80,000 accounts, one node with 8 workers, on 20 threads of a VM whose load average was 20 to 45. The
times are of the pass. The driver's replay was forced by raising the limits, and ran twice; both gave the same answers.

| loop | in the cluster, four runs | in the driver, two runs |
|---|--:|--:|
| the last amount for each counterparty | 4.6 to 5.6 s | 17.8, 19.7 s |
| a smoothed average for each of four channels | 1.9 to 2.2 s | 16.9, 19.1 s |
| union-find over the payments of 60 dollars or more | 1.1 s | 3.4, 4.8 s |

That is about 300 ns a row, of which the nodes' dealing and sorting took two thirds of the processor time and copying was
the largest single item. Keys that are tuples took 9 to 19 s, and keeping whole records 19 to 25 s, since both go through
values one by one. Packing them from native code is the next thing to try.

A first comparison showed no gain at all. The limit that was raised is capped by `job_memory_bytes`, so both sides had run in
the cluster; their equal numbers of rounds gave it away.

## Changes on the way

- **Folds by position.** A count that followed a regrouping cost a second exchange, of most of the rows. Ranking calls by
  position removes it. No clean comparison was made: single runs took 5.8 to 11.7 s before and 7.5 s after, under varying load.
- **Float sums by the leading key** are now added in place. The job's time went from 0.75 to 1.3 s to 0.11 to 0.19 s, in three
  runs each, but not alternately, and other work on sums came in between. One run with a cold cluster took 0.8 s.
- **A set's order.** Keyed sets used to be rewritten as dicts, which a held row could not be. The Python engine now notes the
  order of arrival, as native code always had. That also lets such sets be carried, which `customer_risk_tiers` needed.
- **The threshold grows with the cluster.** At 107 nodes two interactive jobs passed 32,000 groups and took 1.9 s against 1.0 s
  for other scans. The factor, one for every four nodes, is reasoned from that and not measured.

## What was wrong

Replaying each stretch's folded calls in turn seemed right for every fold. Random programs showed one exception, in 3 of 3,000
seeds: a leading key with tuple entries, cut by a piece, logged an entry that the next piece deleted. Such a key's calls are now
joined before they become rows.

Keyed state was at first never held, because its variable was left out of the logs. The answers were right, so only a probe
showed it. `test_regrouping.py` now checks the probes.
