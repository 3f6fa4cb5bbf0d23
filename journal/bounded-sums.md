# Floored balances and best segments

**Problem.** `balance = max(0, balance + x)` neither forgets its start nor adds to it, so no [forecast](carried-state.md) fitted and its pieces could end up running one after
another. A best segment is the same sum, and a drawdown has a peak that follows one.

A link maps its start s to max(s + a, b). A proof from the source would need a pattern for each spelling. Two runs can give both numbers instead: one that meets the floor shows b,
and one that does not shows a. The seam check still decides, so no proof is needed.

The table has rounds on 30,000 records, in pieces of about 1,000 and 150. A star means that the receipt said `partly`. The steps are ints from -50 to 50, plus a drift.

| design | no drift | a drift of 1 |
|---|--:|--:|
| the rule, but only for a link that fits no other | 10, 21* | 7, 6 |
| for all links, once one has shown a floor | 7*, 7 | 6*, 4 |
| and forecasts as soon as it has, in place of lanes | 4, 5 | 6*, 4 |
| and not taking a chance fit for a modulus | 4, 5 | 4, 4 |

The second step is the one that matters. A link whose runs all met the floor was taken to forget, so the rise was found one link a round. Assuming that it rises makes every
forecast an upper bound, and the run from there shows all that was unknown.

Decimals, caps, a floor with a cap, state for each key, and a best segment with its start take 2 to 7 rounds on these tables, and a drawdown 4 to 8. A peak is forecast from
a link's last run alone, as the earlier ones began from a wrong balance; with all runs, one table took 22 rounds.

**Floats are a miss where the sum wanders near its floor.** Each rounding depends on the start's last bits, so an error lasts until the floor is next met. They take 2 to 8
rounds with a clear drift, and otherwise 7 to 24, of which three cases in twelve were `partly`. A float drawdown takes 5 to 19.
