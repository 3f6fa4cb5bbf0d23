# Sums of several types in one sink

**Problem.** On 96 one-core machines and 120 million records, `cross_border_corridors` sent its driver 57 MB, on which that worked alone for 1.7 s. It has 132 groups.
It adds a count, a float and a Decimal as `groups[key][name] += measure.value(p)`, in a loop over a dict of measures.

I first guessed that `fee or 0` made totals of ints and Decimals, which merge through big integers. `explain` showed one sum in place of three. The loop was unrolled, but each `name`
stayed a variable, so that native code can serve other values. Keys that may be equal must share a sink, and a sink is totalled only if it has no float, and summarised only
if it has no Decimal. So every addend was listed as a boxed value, and the driver added them in Python. With more addends the sum was regrouped instead, in up to 17 rounds.

Of nine other spellings, seven had both types in one sink: a dict of functions, a list of pairs, a list of columns (two), objects with a name, global names, and keys such as `(country, "fee")`.

## Options

| option | outcome |
|---|---|
| Total or summarise each group of a sink by its own type | Reasoned only. It would serve names that come from records too, but needs a third form of result in every merge, and leaves the addends boxed in the pieces |
| Make the keys of an unrolled dict constants, in the front end | Rejected on reading. It mends two spellings |
| Make every fixed key a constant | Rejected on reading. `totals[limit] += x` would be compiled again for each set of parameters |
| Make them constants where the sums under them differ in type (`named_sums`) | Chosen. The loop is then the one that is written by hand, and equal names still share a sink |
| Tell tuples apart by their constant items, and let sums of different types not share a sink merely because their handlers are alike | Chosen, for tuple keys. It is all that `tuple keys` below gains by, and the other rows gain by `named_sums` |

## Figures

8 nodes of one worker on 8 quiet cores, 10 million records. Old and new builds took turns, three times each; the ranges cover all three. Their answers were equal.

| job | kB to the driver | driver, ms | pieces, ms | wall, ms |
|---|--:|--:|--:|--:|
| `cross_border_corridors`, 90 days | 10,000-10,100 → 460-710 | 270-293 → 29-34 | 187-281 → 198-268 | 370-545 → 212-246 |
| the same, 31 days | 3,610 → 360-580 | 101-109 → 24-33 | 104-107 → 114-180 | 155-159 → 91-173 |
| a dict of functions, all records | 790-8,200 → 59-78 | 59-67 → 9 | 8,900-10,900 → 760-1,200 | 3,050-3,470 → 159-309 |
| global names | 4,700-32,000 → 58-75 | 49-118 → 6 | 5,900-6,700 → 750-800 | 2,120-2,500 → 150-210 |
| tuple keys | 41-50 → 80-91 | 13-33 → 6-7 | 8,300-9,500 → 780-1,050 | 2,070-2,500 → 145-260 |
| written by hand (unchanged) | 670-710 → 490-710 | 15-16 → 12-16 | 840-900 → 740-860 | 185-245 → 183-227 |

**The cost** is the float sum's second round, which takes back the gain in wall time for the 31 days on this small cluster. It was not run again on 96 machines.

## What is left

- Floats and Decimals under names that come from the records, or from a loop that is not unrolled, still share a sink.
- `total -= price` was listed, however it was spelled, on a column that has zeros. A negated zero is -0, which a total cannot stand for (`runtime/totals.cpp`).
- Two other jobs of that run send much for other reasons, known only from their receipts. `shared_devices` sends 21 MB from the loop that builds a set for each device. `merchants_above_peers` sends 14 MB
  from a `partly` parallel pass over 299,450 held entries, whose dict is then cut to 20.
