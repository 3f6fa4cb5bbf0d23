# Sets that are only measured

**Problem.** `growth_accounting` keeps a set of accounts for each month, and then takes four sizes of their differences and intersections for each. Every set had its own shuffle and stage, and every operator made a new set: 176 steps, and a timeout on 64 machines.
By hand, with one mask of months for each account, it took 8.

## Options

| option | outcome |
|---|---|
| Find the loop over the groups in the source, and fuse it | No. It would serve one spelling |
| Run the loop's [recipe](lazy-collections.md) again, with each `add` as a bit in a mask | Reasoned only. It would move nothing where the member is the leading key. But the commonest spelling has a comprehension for each set, which are separate recipes, and a dict of groups must run in its turn for its keys |
| A formula for each operator, and a census by joins of the held sets | Chosen for separate sets. Alone it would leave about four steps for each group |
| Also gather all groups' rows in one table, by member | Chosen. The rows already had a run for each group, so giving each group its own share of the positions needs no new column |
| Count every combination of a family's sets | Only up to 12 at a time. With 26 weeks nearly each member has a combination of its own, and the census would be as large as the sets |

A formula is a truth table over its sets, so a long series of operators costs nothing more to count. A union of a family's sets is one set of that table, which is what keeps `ever |= month` small.
The census adds one to a member's new combination and takes one from its old, row by row, so it needs no code at a key's end.

A walk takes `len` of a difference and then goes through it, so its census is wasted. An operator is therefore applied at once if an operand came from one that had to be applied.

## Figures

40 processes of 100,000 records, seed 1. The load was 35 before and about 150 after, which about doubles times.

| job | steps | serial ms | kB a node |
|---|--:|--:|--:|
| `growth_accounting` | 176 → 4 | 479 → 34 | 59 → 68 |
| `app_and_web_overlap` | 22 → 9 | 135 → 87 | 130 → 120 |

A dict whose sets are combined inside a comprehension is not made a family, and gets the old plan. The cause was not found.

A set of a family that is needed whole costs a round over all the family's rows. With dozens of sets that are each gone through, that is more than a table for each cost.

## The other jobs that timed out

| job | kind | now |
|---|---|---|
| `league_table` | a dict that *starts* with its few large values, `{month: Counter(), ...}`, was not parted into groups. Each Counter was one row, and the driver sorted it | parted like any other |
| `network_roles` | a loop over a union of sets, whose order shows in a small dict. The driver built both operands to learn the order | dense ints lie in their own order in any table that holds them, so the cluster sorts them. Other members still come to the driver |
| `dense_core` | a loop over a set of pairs, whose order reaches only collections whose own order is never seen. The driver works out the order from every member's hash, in each iteration | not done. It needs an order that is owed until something sees it |

## Tests

`tests/differential/random_set_sizes.py` mixes measuring with aliases, changes in place, orders, lookups, later passes, `1` beside `1.0`, exits and unhashable members. `test_set_sizes.py` counts tables and censuses.

## In detail, as of 0.6

### Sets that are only measured

An operator on held sets gives a **formula**, and makes no set (`frontend/demands/set_formula.h`). Its `len` comes from a **census**, which counts members by the sets that they are in. One census answers every formula
over its sets. Any other use evaluates the formula, on its operands as they were.

| sets | a census takes |
|---|---|
| a **family**: up to 64 values of one dict, which a loop only adds to. Their members lie in one table, by member | one round for 12 of them, or unions of them: those asked for, and the next in the order of their keys |
| any others, or dicts' keys | one join for each but the first |

A formula has at most 12 such sets, and one family. Up to eight other sets can join a family's census, as sides. An operator is applied at once if an operand is a set in the driver, other than an empty one, or is an operator's result that has been made.
