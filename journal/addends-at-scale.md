# Float addends that grew with the cluster

**Problem.** In `bench/growth.py`, the small-state jobs whose serial work grew most all had a float sum. Their receipts showed 1 to 7 MB coming to the driver on 40 nodes, for answers of a few dozen numbers.
Plain counts bring 20 to 70 kB, and that is bounded by the 64 results that a driver's node can get. Four things were not bounded:

| cause | at 1,000 nodes |
|---|---|
| a piece listed up to 4,096 addends of each sum, however many pieces there were | up to 24 MB a sum, after which the sum was regrouped |
| a link with one rough sum sent all its other calls in both rounds, listed addends too | twice that |
| the second round's results merged only if every link was run again, and never after a hot key was split | a result from each piece |
| a split hot key listed every addend | 12 bytes for each of its 62 million records |

## Options

| option | outcome |
|---|---|
| Summarise in one round. A run depends only on the sum's power of two, which a piece can estimate from its place in the table | Reasoned only. Piece *i* crosses a power of two with a chance near 1.4/*i* for each group, so a second round remains for some pieces. It saves messages, and no step |
| Let a head keep its cell's listed addends, and summarise them itself | Reasoned only. The second round would reach only heads, but each would still take in 32 pieces' addends |
| List by a rate, so that all pieces together list a fixed number | Chosen |
| Run a split key's sums from a guess as soon as it is split | Rejected on reading. Links before it may still have wrong carries, and a guess that is off by 2 in 10 million at a power of two starts the job again with everything listed |
| Make its calls once all links chain | Chosen. The lists of calls just wait in the cluster |
| Mark the link after a gap, so that merges do not join across it | Rejected on reading. Merges drop empty links, and the mark would go with one |
| Let the request name its *runs*, within which the store already merges | Chosen. It also replaced the special case of running every link again |

The budget is 32,768 addends, or one for each 4,096 records if that is more. It is an estimate, from about 100 ns for each listed addend at the driver's node against a round's wait, and was not tuned on separate machines.

## Figures

40 processes of 100,000 records, seed 1. Answers were unchanged. The machine's load was 35 before and 75 after, so only counts can be compared.

| job | kB to the driver | kB a node |
|---|--:|--:|
| `cutoff_economics` | 6,916 → 329 | 208 → 17 |
| `score_correlations` | 5,120 → 197 | 176 → 13 |
| `spending_after_deposit` | 3,130 → 495 | 96 → 24 |
| `regulatory_fraud_return` | 1,423 → 542 | 47 → 22 |
| `interest_accrual` | 1,238 → 138 | 41 → 23 |
| `category_block_preview` | 1,136 → 152 | 36 → 10 |
| `smoothed_sales` | 3,473 → 2,262 | 103 → 73 |

**The cost** is a second round for sums that used to be listed in one, with between 32,768 addends in all and 4,096 in each piece. `smoothed_sales` has 184 groups, at about 125 bytes for each in each piece; that is bounded by the heads.

## Hot keys that only fold

A hot key with small state stayed in a lane below four times the threshold, because splitting it shuffled its records. That is so only if its loop reads the state. The choice now plans the key's loop first, and splits
if that needs only folds (`folded_hot_keys`). Steps fell from 12 to 3 in `atm_allowance_overruns`, to 4 in `basket_diversity` and to 5 in `interest_accrual`.

A log that was too large only once all results were put together had the hot key's steps run twice. The sizes are now checked before those steps, which took `new_payee_sprees` from 28 to 19.

## Tests

`tests/system/test_rounds.py` and `tests/differential/test_growing_keys.py` bound the bytes that reach the driver. The differential link now uses both the count and the rate, and cuts and merges by runs.
