# Specialising on structure, and which optimisations earn their place

Figures are nanoseconds a record in `native_bench --table payments`: one core, a million records, the scan included, the best of three on a busy
machine, where two runs may differ by half. "Without" is the same build with `CHUNKWISE_WITHOUT`.

## The problem

On the wide set, one job whose rules came as a parameter was a fifth of the everyday mix, and one with boosted trees was 8%. Both ran
sequentially: `getattr(t, name)` knew only the columns that the source or a flat parameter spelled. Where such jobs did run natively, each
`zip`, `dict` or `.items()` of a record cost an allocation, and one inner loop was enough to lose the vector loops.

## Where to specialise

| place | why not |
|---|---|
| the front end, which already unrolls containers of functions | it knows a value only while a name has one assignment. `node = node["left"] if ... else ...` needs flow analysis, and it has none |
| the code generator | it sees types, not values, and the analysis has by then refused the loop or chosen its sinks |
| **the IR, before the analysis** | chosen. Both engines gain, and folds are found in the unrolled code |

The pass is an online partial evaluator with partial escape analysis. It is optimistic and starts again when it was wrong, as the lowering does.
That was much less code than proving beforehand what may stay in registers. That a variable never changes is also checked afterwards, on the
new code, because inference stops at what pieces cannot run and so knows too little of the old.

Texts stay parameters too, even as keys of sinks. Building them in would compile again for each list of merchants. The tally loop instead looks
up a key that is the same in all rows once a block.

| job | without | with |
|---|--:|--:|
| `backtest_rulebook` | 1,137 | 3.8 |
| `boosted_trees_log_loss` | 1,835 | 24 |
| `challenger_confusion_matrix` | 299 | 6.2 |
| `ticket_size_histogram` | 44 | 2.4 |
| `review_queue` | 8.7 | 7.9 |
| other spellings: a dict of flags; tiers of fees; bands | 297; 15; 24 | 3.5; 3.3; 2.3 |
| a net of 4 x 8 weights; k-means with 6 centres; 19 thresholds | 1,619; 1,981; 405 | 4.8; 14; 4.2 |

It costs compiling: 20 to 80 ms for the largest of these, against 10 to 20, once for each structure.

Two guesses were wrong. Sixteen turns seemed enough for a loop that shows nothing but its items; a sweep of 19 thresholds then cost 340 ns, and
the limit is now 64. And unrolling is not always better for the analysis: `{c: 0 for c in channels}` as a new entry became four assignments,
which no fold fitted, and the records were regrouped. An unrolled comprehension is now a display, and if the new body has a log without a fold,
both bodies are planned and the better is used.

## Trees

Unrolling trees into branches was rejected on paper. Each fresh model has another shape, so every job would compile, and 200 trees are 12,600
splits. So a tree is *read*: a small interpreter follows every path of the loop or the recursion, and merges paths that reach the same node
(`x is None or x < limit` would otherwise triple at each level). Trees that are added up become one table, and the program depends only on the features.

| walk | `boosted_trees_log_loss` |
|---|--:|
| four trees side by side, comparing floats | 26 |
| eight, comparing ints in the floats' order | 24 |

With four, 200 XGBoost trees of depth 6 cost 2,200 ns a record, most likely waiting on the chain of load, load and compare. With eight, a pass over a million records on
four cores fell from about 1.0 s to 0.45 s, though the machine was less busy by then. Evaluating all nodes for 8 rows
at a time would be quicker for shallow trees, but it was not built: the walk would have to move out of the body, and `exp` and `log` cost as much.

The front end used to inline the first turn of a recursive function, which left the analysis a root that was no longer fixed. A function that
returns a call of itself is now called from the start.

A walk is put off until its result is needed, so that a sum can gather it. But a comparison with None raises in CPython even if nobody reads the
score. So each path keeps a list of trees that are not yet walked, and walks them before it ends.

## The tally loop

One `max` for each group, beside a count and a sum, used to send every row to the body. Bests, first fews and lasts are now *screened*: the machine
finds the groups for a block, and gives the body only the calls that could change one.

| change | loop | without | with |
|---|---|--:|--:|
| screening | the last time and a count, by category | 7.9 | 4.1 |
| screening | five examples and a count | 8.6 | 3.2 |
| screening | count, sum and maximum | 5.7 | 5.0 to 6.4 |
| int sums do not wait for the body's rows | a count, and a list of 5% of the rows | 9.9 | 3.1 |
| a float sum with two sites is interleaved | `+=` in one branch and `-=` in the other | 7.0 | 4.6 |
| the same | both sites on every row | 5.4 | 8.4, a loss |
| zeros get a sink of their own | `+= x if c else 0` | 30 | 2.3 |
| libm is called for each lane | `population_stability` | 20 | 9.7 |
| the same | histograms by `log10` and by `round` | 12; 7 to 11 | 11; 7 |

Zeros are not parted from Decimals. Where the context rounds, adding 0 can change an exponent, and then its position matters.

## What the older optimisations gain by themselves

The counters were read for the loops of all 126 jobs that `native_bench` can reach: not those over held collections, nor later stages.

| optimisation | the wide set, without and with | the fixed mix, without and with | verdict |
|---|---|---|---|
| `bounds` | `challenger_confusion_matrix` 30, 6.2 | `riskiest` 29, 3.1 | general |
| `preimages` | the same job 10.9, 6.2 | `riskiest` 3.8, 3.1 | general |
| `row_before` | five jobs with a carry: no gain beyond the noise | `longest_decline_run` 3.1, 1.3 | serves the benchmark |
| `lazy_windows` | one job, `velocity_breaches`: 6.8, 5.2 | `velocity` 10.1, 2.6, of which most is the scout's | nearly so |
| `scout` | the same job: 5.4, 5.2 | `velocity` 7.3, 2.6 | serves the benchmark |
| `late_empty_containers` | not used | not measured | unproved |

None has been removed. The scout should go first; that would cost `velocity` 4.7 ns a record.

## In detail, as of 0.6

### What is built into the code

| in a variable that the loop never changes | becomes |
|---|---|
| lengths, kinds, None, bools inside containers, and which function is where | *structure*: the code depends on it |
| a str or int that is used as a key, an index or a column's name, or a str that is compared with another fixed value | structure |
| any other number or text | a parameter of its own, so a fresh value needs no compiling |
| a list, dict or object that is needed whole | a lookup from its variable, so the analysis sees what becomes of it |

| code | becomes |
|---|---|
| a `for` over a fixed container, a record's own, a view, `zip`, `enumerate`, or a `range` of literals or lengths | its turns, one after another |
| `getattr(record, name)` | that column. If the name is not known: a choice among the columns that the loop's texts name |
| a call of a function that was found in fixed data; recursion on fixed data | the function's body |
| a list, dict or object that the record makes | its entries, until something needs the whole. A list or a dict may have entries that only some paths make |
| tuples, lists, dicts or objects that several paths make, as a helper with several `return`s does | one, entry by entry, if nothing else holds them |
| `update`, `extend`, `subtract`, `\|=` and `+=` with those, a view, `zip` or keywords | one change for each item |
| a lookup in such a dict at a key that is not known; `(good, bad)[flag]` | a lookup of the entry's number, and branches |
| `len`, `sum`, `min`, `max`, `any`, `all`, `tuple`, `in`, `index` and unpacking, on those | arithmetic and branches |
| `list`, `dict`, `copy`, `+`, `*`, `\|` and slices, on those | another container of the record's own |
| `join` of up to 8 fixed texts, each of which may be absent | a lookup among all the results |
| `bisect` in a fixed list | a comparison with each item if there are at most 32, and otherwise a tree |
| `math.dist` | `math.hypot` of the differences |

An attempt assumes the best. If a container changes in a loop that stays a loop, or is in memory on only one of two paths that meet, the
attempt starts again and leaves that container as it was written. A loop stays a loop if unrolling would write more than 1,000
instructions, or if it has over 64 turns and unrolling shows nothing new. If the new body is split less well than the old, the old one is used.

A choice among the loop's own containers, such as `bad if t.is_fraud else good`, would tie their updates together. So the code that uses
the chosen one is then copied into each side of the branch (`normalize/choices.cpp`).
