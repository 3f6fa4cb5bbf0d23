# Steps that grew with a hot key

**Problem.** On 1,000 nodes the hot account has 62 million records in over a hundred pieces. `bench/growth.py` gives it 200,000 records in seven, so a lane through it showed as "8 steps" and looked harmless.
On 200 machines `rising_distress`, two counts for each account, took 18 rounds.

**How it was seen.** A slice of the table of 60 million was loaded: the hot account's 3 million records and 400,000 of its neighbours', in 520 ranges on 40 processes, with `hold_above=2560`. The account then lies in about 70 pieces.
All 306 tuning jobs were run on it, with each round's pieces and hand-overs printed. 27 had a lane of ten pieces or more. Then 26 more per-account jobs were written, to see what those had missed.

| cause | example, with its steps before and after | now |
|---|---|---|
| lanes were priced by records, and a filter on time leaves few in each piece | `spend_volatility` 65 → 2, `book_by_grade` 32 → 3 | over six pieces count as long |
| a split began with a lane up to the record that makes the state, deep in the key | `daily_active_users` 61 → 4 | those pieces all start from one carry, and count as far as they chain |
| a forecast took a link that never made the state to forget it, and so advanced one link a round | `customer_fee_file` 77 → 7 | such a link keeps it |
| the first forecast had one run of each link, which any rule fits | `share_of_wallet` 45 → 3, with the first row | the run that made the state counts as one from zero |
| a group opened late, after another set of the key had grown. 19 MB were handed on | `new_payee_sprees` 76 → 13 | it opens at once |
| the record with the greatest amount, or the lowest balance, follows no scalar's rule | four of the new jobs, 55-70 → 3-8 | the key is planned by itself, where those are folds and totals |
| `nlargest`, or a sort by a key, closed the group in one piece | one of the new jobs, out of memory → 10 | a pass takes the keys, and the cluster sorts |

Three more were found by reading and by `test_few_steps.py`. Links that no record had touched were merged with the keys after them, so a repair took those too. A key whose last pieces were empty was closed by running the whole next link again.
And a key was never split if everything before it was empty.

The steps of the 305 jobs that ended went from 3,259 to 1,946 before the last two rows, and their answers were unchanged. That also has other work on the planner in it. Each figure is one run; they are counts, and vary by a few with the cuts.

## Options

| option | |
|---|---|
| more rules for forecasts, such as a maximum with a payload | reasoned only. The prover has them already, so the key is given to it |
| split a bounded key straight after the first round | [tried later](idle-pieces.md), and it lost. A key is split once one repair has failed |
| have the store skip empty pieces of a lane | the driver knows them from the first round, so it just leaves their keys out |

**Wrong guesses.** A test on nine real nodes passed without any of this: in cells of three, one holder has all of a cell's ranges. The test now counts the steps of the differential link. The generator's first bounded states were nearly all
`partly`, and reached the split in 5 of 2,500 seeds.

## Left

- State that is truly serial still takes a lane: `amount_outliers`, `overdraft_simulation`, `decayed_velocity_lift`. So does a sparse window of many pieces, `structuring`. [Lanes no longer queue](lanes-without-queues.md).
- A long window comes to the driver for each piece: 30 MB for `peak_spend_in_window` here. With a float sum beside it, `rolling_limit_impact` takes 1.6 µs a record in one lane, and did not end in 12 s.
- The busiest merchant's set is still one piece's work. It has 3.5% of the rows, which is 35 shares of 1,000. Regrouping by (key, member) would take three shuffles for one, and serves only sets that are just measured. It was not built.
