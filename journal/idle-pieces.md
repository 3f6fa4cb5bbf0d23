# Fresh writes made lanes long again

**Problem.** On 498 machines, plain per-account jobs took 20 to 95 steps in three to five rounds: `daily_active_users` 74, `book_by_grade` 55, `category_transitions` 95. [The same jobs had taken under five](steps-of-a-hot-key.md) on a quiet table.

**How it was seen.** The earlier slice was loaded again: 3 million records of the hot account in about 70 pieces on 40 processes. This time three seconds of writes followed, and that reproduced it.
A filter on time skips most of that account's blocks, but not its fresh writes. So the pieces that had been empty, and were left out of lanes, now had a few records each, of which none passed.

| cause | change |
|---|---|
| such pieces agreed with one another, and merged into one link that only a lane could repair | a short piece that ends with its guess stays apart |
| a lane ran on through every link of under 2,048 records | it ends after two idle pieces. If they hand its carry on, the next repair starts all the rest from that at once |
| a split key's first links left out the stretches without records, which then counted as unread and got a lane | they are dropped |
| a split key's lanes visited empty pieces | they skip them, as repairs did |

| steps, one run each | before | after |
|---|--:|--:|
| `daily_active_users` | 31 | 6 |
| `book_by_grade` | 20 | 3 |
| `category_transitions` | 30 | 9 |
| `activation_funnel` | 56 | 12 |
| `experiment_readout` | 29 | 15 |
| all 293 interactive tuning jobs of the everyday mixes | 1,956 | 1,674 |
| their rounds | 1,008 | 1,025 |

All 293 answers were unchanged. It trades hand-overs for rounds that ask only the hot key's holders, and has not been timed on separate machines.

## What lost

| option | outcome |
|---|---|
| Start all idle pieces from the true carry in the first repair | Reasoned only. A streak that most records reset to 0 looks idle too, and would be run twice more in full. So a piece must first have kept two different carries |
| Split a hot group before any repair, as sums never forget | It was meant to save a round. But the split then begins before the key's state has been made, and stops for that: `book_by_grade` took 5 steps for 3, and a running balance in `test_few_steps.py` 17 for 5 |

Truly serial state of a hot key, such as `decayed_velocity_lift`'s, still takes a step for each of its pieces.
