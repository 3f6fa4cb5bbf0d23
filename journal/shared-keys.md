# Local keys were never local at scale

**Problem.** [State by card stays in place](local-keys.md) only if no card has two accounts. Every round of the tuning jobs was printed on a table of 12 million records, and all four jobs with such state paid for the check and then regrouped everything.
Cards are 40 random bits, and two had collided. The 62 million cards of 1.25 billion records would have about 1,800 such pairs. Real data has joint cards too. The earlier figures were from 4 million records, where none collide.

These four are 2 to 3% of their batches' everyday mixes. At 30 ns a sent byte, each would cost a full node 1.3 to 2.2 s, where the mean job costs about 10 ms.

## Options

| option | outcome |
|---|---|
| Regroup only the shared keys' records | Reasoned only. Whatever both halves feed must then be logged and sorted |
| Regroup all records by (first owner, key), so that nearly all rows stay on their node | Reasoned only. It saves the bytes, but still writes, sorts and reads a row for each record |
| Run the owners' records in the driver | Reasoned only. They grow as the square of the table: 140,000 at full size |
| Run the loop's slice for that state on the owners, hand the entries on, and repeat until no start changes | Chosen. It takes one small round, or two if the dict has a fused reader |

A reader must see a shared entry once, at its first owner's place and with its last owner's value. So each owner's cell is replaced just before it is read.

**Wrong guess.** Cells could already start from a constant, by `copy.deepcopy`. Native code does not know what that returns, so every record's `t.ts - when` became a call of CPython: 900 ns a record. The entries now travel in boxes, which have types, and it takes 105.

## Figures

40 processes, 12 million records, one shared card, the same answers. One run each, on a busy machine.

| job | MB regrouped | pieces, s | steps |
|---|--:|--:|--:|
| `probe_then_cash_out` | 347 → 41 | 2.5 → 2.2 | 9 → 16 |
| `card_testing` | 347 → 41 | 1.9 → 1.5 | 9 → 14 |
| `decline_runs_then_approval` | 493 → 49 | 2.5 → 2.1 | 11 → 14 |
| `reissue_candidates` | 569 → 33 | 3.8 → 2.6 | 11 → 17 |

The further steps are mostly the hot account's, and ask only its holders. It has not been run with thousands of shared keys.

## A crash on the way

One seed of `random_local_keys.py` ended the driver in one run of eight. When a log of the plan in place proved too large, its sink's number was looked up in the loop's own plan, which had fewer sinks. It could only spoil a guess or crash.
A large log now names its plan.

## In detail, as of 0.6

### Local keys

A key is **local** if, in the data, it comes with only one leading key, as a card does with its account. State at local keys is kept for one leading key at a time,
and no record is regrouped (`src/plan/route/local_keys.h`, `src/pass/key_check.h`).

1. A pilot shows whether that is likely, and whether keys recur often enough to pay for it. `explain` gives both prices.
2. The loop is cut down to the keys that it may use. Each distinct pair of a key and a leading key is regrouped once.
3. If no key has two leading keys, the loop is planned again with that fact.

In a large table a few keys are **shared** by several leading keys, their owners. The number that is allowed grows with the table, up to a limit (`pass/shared_keys.h`).
The loop, cut down to that state, first runs on the owners' records, to find what each leaves for the next. The pass then starts each owner from that.
The records are regrouped as usual if more keys are shared, if an entry passes through more than a few owners or through a hot key, or if the pass stops.

It is tried on a large table, for dicts and sets that start empty, and whose keys follow from the record alone.
