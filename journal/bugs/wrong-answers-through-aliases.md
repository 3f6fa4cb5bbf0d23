# A second reading of the lazy planner: wrong answers through aliases

Recipes, slices, texts, merged containers, relays, flat tables, hash buckets, set formulas, local keys and lazy sorts arrived together. Their conditions were read
independently, and jobs were written against what each takes for granted.

## What was wrong

| job | got | cause | fix |
|---|---|---|---|
| `last[k] = row; last[k]["ref"] += 1; by_id.get(row["ref"])` | None for entries that exist | the pass that gathers keys drops all code that depends on the loop's state, but that code had changed `row`. Lookups in a recipe had the same hole | `taint_with_aliases` also taints whatever handles an object that tainted code changes |
| the same, where `row` gives the key of state by card | state that restarted at each account | the check for local keys cuts the loop down in the same way, as a prefetch does | the same function |
| `out.extend(state[t.k])` on a hot key | the state as it was later | a sink copies its arguments, and an excerpt's list of calls does not. This was older than the rest | `Excerpts::arguments_are_final`, or the key keeps its lane |
| `eval` or `locals()` in an inner function | a deferred list in place of a list | only the inner scope was taken to see its variables by name | so is each scope that it shares one with |
| `eval("x")` in a `try`, while the local `x` is unset | the handler ran | a text goes on to the globals | the record stops |

A reader that changed a recipe's other dict also left old values in that one's stand-in. "Notice what a reader changes in a lazy collection" fixed that meanwhile.

`Taint` follows registers, and pins only the objects that tainted code is handed directly. That is enough where `can_hand_over` checks the rest, and three new users had no such check.
Making it the default would change how all state is classified, which was not tried. Copying a hot key's arguments would keep it parallel, but would copy its whole state for each record.
The fixes only narrow rewrites. Their cost in planning time was not measured.

## What found them

- About 330 jobs written against single lines of the conditions found all but the second and third rows. Each ran under five settings of piece size, threshold and apparent size.
- The second row came from putting the first row's shape into 900 random jobs by card: a hole is worth trying on every mechanism that shares its analysis.
- The third came from seed 8800093 of `random_iterators.py`. Thousands of other runs of some 25 generators on new seeds found nothing, also with slices in place of the table,
  `eval` and `get` in place of fields, and a table that seems a million times as large.
- 900 random jobs that sort, rank and change lists, and 600 of set algebra, found nothing.
- Most of the written jobs also ran on three real nodes, as did 130 keyed jobs on 24,500 records and 29 of slices and samples on 30,000. Faults, packages and newer Pythons were not tried.

Wrong guesses: that a lazy sort would add floats in their first order, that a set formula would miss members added to it, and that a recipe would see a changed default, closure or class attribute.

## Differences that remain

`eval(text, t)` with a record as its *globals* raises TypeError, since a job's record is no real dict; as its locals it works. `t | OrderedDict()` gives an OrderedDict, as a plain dict would,
where a scanned record gives a dict.

## Tests

`test_recipes.py`, `test_local_keys.py`, `test_hot_key_calls.py` and `test_texts.py` have cases that fail without the fixes, and `random_recipes.py` now writes such aliases.

`random_merges.py` has 28 wholly parallel seeds of 80, against a floor of 25. That share says little of what it reaches, so its test now counts each rewrite.
It reaches `spread_keywords` in only 4 seeds and `followed_texts` in 9, none of them wholly parallel. It never reaches `indexed_by_pass`, which `test_slices.py` does.
A stepped slice as its source cost the other rewrites a fifth of their seeds, and one in its result left only 24 parallel, so neither was kept.
