# Reading every rewrite for what it takes for granted

[The table](../tests/differential/conditions.md) lists the conditions, and every part has been read. One reading took in `analysis/classify`, `route`, `groups` and `write`, the regions and terms of `prove`,
the emitter with its vector loops, the machine's operations, and most of `runtime`. Each doubt became a small job (all model-written), run against CPython in both engines, at three piece sizes,
with nothing, some or all held.

| read | wrong kinds |
|---|---|
| regions and terms | [a value from an earlier turn](bugs/bug-a-value-from-an-earlier-turn.md), [equal keys](bugs/bug-equal-keys-taken-for-different.md) |
| classes of state | an entry's key that only CPython can compare |
| routes, the emitter's calls | [keys and defaults taken early](bugs/bug-keys-and-defaults-taken-early.md) |
| handlers, containers | [losers that cannot be compared](bugs/bug-losers-that-could-not-be-compared.md) |
| groups, vector loops, text, Decimals, `runtime` | none |
| the columns of sinks and of calls, the types of results, the shelf, forests | none |
| instances of enums | [one that is no member](bugs/bug-an-instance-of-an-enum-that-is-no-member.md) |

| generator | jobs | wrong |
|---|--:|---|
| `random_operations.py` | 68,000 | 9 by [one fault](bugs/bug-a-timedelta-times-a-large-literal.md), and 2 by the order of a set that holds None |
| `random_values.py` | 6,000 | 1, by the order of a set of NaNs, which it no longer makes |
| `random_columns.py` | 1,500 | none |
| `random_leftovers.py` | 3,000 | none after the fix that it was written for |

The inferred types of results have gaps, such as `pow(2, -1)` being taken for an int. None can change an answer, since every tag is tested where it is loaded.

The generators found one fault, and reading found the rest. The stand-ins for single operations hold up. What fails is an assumption about time or identity that the generators never vary.

## Leads

| lead | outcome |
|---|---|
| `map` over a held dict that changes size; a half-read `groupby` | right; both are in `near/statements.txt` |
| XGBoost's regressors | [fixed](bugs/wrong-10-models-score-otherwise.md) |
| Python's order is written five times | `test_orders.py` compares each with CPython |
| a warm cache whose function prints | [fixed](bugs/bug-a-warm-cache-printed-again.md) |
| `accounts.sort()` on a second table | [refused by name](bugs/bug-handlers-that-saw-another-error.md) |
| `Counter -=` under an outer loop | [fixed](bugs/bug-a-counter-lost-keys-under-an-outer-loop.md) |
| an enum whose mix-in has an `__init__` gave a bare `TypeError` | the client refuses it by name, since Python does not keep what `__init__` was given (`tests/client/state.txt`) |
| a lone surrogate in an exception's text came back escaped | the client compared the exception's text with the escaped one, and so rebuilt it; it now escapes both (`test_an_exception_keeps_a_lone_surrogate`) |
