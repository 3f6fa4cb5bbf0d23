# Ends and ranks of sorted lists

**Problem.** Of the 115 everyday jobs in the tuning batches, 24 take the greatest k of something and 7 a few ranks. Counted on 40 processes of 100,000 records
(`bench/growth.py`'s meter), they showed four causes.

| cause | example |
|---|---|
| each top-k rewrite knew a few spellings. `rows.sort()` on a held list, a page `[a:b]`, a tail and a helper's `items[:k]` all sorted everything | `gateway_invoices`, 10 steps |
| a rewrite that matched but could not show its keys comparable sent every item to the driver, and also kept the list from being held | `grep_memos`, 3.4 MB |
| a group's list was sorted in one piece, so that piece grows with the table | `ticket_size_by_category`, `latency_tail_by_route` |
| or each group had a table and a sort of its own | `repurchase_intervals`, 32 steps |

A wrong guess: that the sort was where these jobs' bytes go. Over nine tenths of them are the regrouping of the dict before it, which this work does not touch.

## Ends

| option | verdict |
|---|---|
| More spellings in the analysis of the source | Not built. A page's bounds and a helper's argument are known only when the slice is taken |
| At the sort, one pass that checks the keys and keeps a guessed k | Not built. It needs that analysis for its guess, and wastes a pass if the list is used whole |
| **A stand-in for the sorted list, which owes a check** | Chosen. It replaced shortlists |

The keys must be those of the sort's own moment. For a lazy source, the loop that pairs each item with its key is one more recipe, which has copies of its inputs already.
For a held source there are no recipes. Its key function is lowered with no pass, to learn that it changes nothing and what it reads. A first design did that for every source,
and needed a version on each stand-in and a hook before each fill.

**The first build was slower than what it replaced**, as the fold now ran in the stage that completes the dict, where it had never been hot.

| cause | fix |
|---|---|
| a score there was `(key, position)`, whose first part is a tuple, so native code screened no call | the key is spread out |
| calls that tie on their first scalar, as small counts do, were all boxed | the contenders keep their k-th whole score as a bar |
| survivors travelled as encoded values, and each merge decoded them and ran a heap | they are columns, and a merge is one `nth_element` |
| the key was sent twice | the handler takes it from the score |
| a key of `-0.0`, as `-score` often is, ran the round again with every displaced call | not for a list, whose ties go by position |
| `m.group(0)` was taken to be perhaps a tuple, and a nullable column perhaps None | the inference counts the arguments, and a piece stops at a None |

The first four were built together. They took the pieces' critical path of `invoices_paid_by_many` from 154 ms to 19, and of `recycled_references` from 118 to 18.
Letting merges drop displaced Decimal keys too was wrong: `test_displaced.py` showed a hidden TypeError.

A loop that may be left early first got 128 items, then 4,096, then 10,000. `promotion_burn_down` reads 45,000, and went from 16 kB a node to 197. It now gets one guess of 512.

## Ranks

| option | verdict |
|---|---|
| Sample, then gather a window | Not built. A sample of 4,000 narrows a window about tenfold, where as many buckets do so by thousands. A recipe also has no positions to sample by |
| Histograms as Counters, in Python models | Tried by hand in [the trial](lazy-collections.md), where they were themselves regrouped |
| **A fold that counts keys by as many leading bits as fit** | Chosen. It needs no bounds, merges exactly, and has a few distinct values whole after one pass. Windows are a round's options, so later passes compile nothing |

The same fold keeps exact sums in fixed-point limbs, so a mean beside a median is free. It replaced the fold behind `math.fsum`, which boxed each addend.

The groups of a dict are asked for their ranks one at a time. The first rank is rounded to the plainest quantile that could have given it, and that is found for all.
Taking its exact share would not do: the median of 100 items is known to a hundredth, which is 100,000 ranks of a list of ten million.

The guess that a dict's lists are ranked first counted any sort of anything made from the dict. `reportable_payees` then paid a scan and 130 kB a node to learn that it has too many lists.

## Results

Before is the planner without recipes. The load average was near 45 for it and near 90 afterwards, so only large changes in time mean anything. Each pair's answers had the same `repr`.

| job | steps | kB a node | pieces' path, ms | driver, ms |
|---|--:|--:|--:|--:|
| `grep_memos` | 1 → 1 | 103 → 81 | 4 → 11 | 71 → 6 |
| `gateway_invoices` | 10 → 4 | 70 → 79 | 11 → 25 | 14 → 30 |
| `recycled_references` | 6 → 4 | 182 → 161 | 33 → 18 | 11 → 10 |
| `new_payee_sprees` | 26 → 19 | 67 → 85 | 29 → 20 | 33 → 49 |
| `ticket_size_by_category` | 12 → 3 | 124 → 80 | 38 → 11 | 8 → 14 |
| `latency_tail_by_route` | 5 → 3 | 134 → 65 | 14 → 10 | 13 → 15 |
| `repurchase_intervals` | 32 → 16 | 215 → 83 | 29 → 46 | 8 → 16 |
| `typical_monthly_spend` | 21 → 17 | 201 → 77 | 48 → 37 | 13 → 17 |
| `promotion_burn_down`, a wrong guess | 11 → 18 | 16 → 49 | 3 → 18 | 5 → 13 |

## Not built

- **Only the fields that rank.** Dropped fields must be shown not to raise, and `attempts / len(cards)` cannot be. By hand it had gained only bytes.
- **Recipes over held collections and over `groupby`.** Their lists are written in place, and one more pass takes the end. Shortlists spared that in their few spellings.
- **Leaders and deferred lists remain.** Leaders prune while merging, which no sweep does. Slices and positions of the table rest on deferred lists.
- **A float `sum` of each group**, beside its median, builds the lists, or starts the job again if they are over 16.
- Ranks of tuples, of texts and under a key function are sorted.

Tests: `tests/runtime/selection_test.cpp`, `tests/differential/test_demands.py` and `random_demands.py`.
