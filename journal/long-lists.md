# Long lists by key

**Problem.** The commonest regrouping is `by[key].append(...)`, then a sort or a search of each list. On 9
million records such jobs kept 2 to 4 of 8 cores busy, and I blamed their hot keys.

The hottest key had only 1 to 7% of the rows, which should not limit 8 cores. A profile cut into time slices
showed what did.

| what was serial | why | change |
|---|---|---|
| the end of a loop over the dict | pieces were sized by rows, so the one with the longest list looked cheapest | size them by bytes, those of joined sides too |
| sorting the longest list: 3 s for 570,000 tuples | every comparison followed two pointers out of the cache | compare up to three words taken from each key |
| writing that list: 0.55 s | each item became a Value twice, and was then typed and encoded | encode cells directly, with one specimen of each type of item |
| `for v in d.values(): v.sort()` | 8,000 entries counted as a small log, so 9 million items went to the driver and on to every worker | large operands count by their bytes |
| 21 lists of 400,000 floats | over 16 lists became rows of one table, and the driver sorted each | hold up to 64 apart from 50,000 items each, not 500,000 |

Once the dict stayed in the cluster, a joined list had to be decoded once for its key, not for each record.

Another design keeps the items as rows `(key, position, item)` and never builds the lists. It would save
the boxes and one exchange, but lookups, sides and sizes all assume a row for each entry. It was not built.

## Figures

One node on 8 threads of an AMD EPYC VM, 9 million records, the better of two runs, or one if it took over
6 s. The two columns were not taken alternately, and rows became cheaper in other ways between them.

| job | before | after | one core / 8, after |
|---|--:|--:|--:|
| `pass_through_mules` | 20.1 s | 1.26 s | 2.8 |
| `quick_forwarding` | 17.3 s | 1.28 s | 5.1 |
| `merchant_decline_runs` | 6.0 s | 1.56 s | 5.5 |
| `delivery_percentiles` (batch 7) | 6.6 s | 1.02 s | 3.4 |
| `rating_collapse` | 2.5 s | 0.68 s | 4.5 |
| `above_merchant_median` | 0.88 s | 0.49 s | 3.8 |

## An item that is still changing

A list of sessions went to the driver because its last item is appended there, after the replay. A stand-in
can take an append, so the list is now held and that item is its overlay.

The tests for it found an older wrong answer. After `item = xs[-1]; xs.sort()`, a change to `item` was lost: the sort
moved the rows to a new stand-in without the items fetched so far, and the reference count then took `item` for unused.

## Still slow

| shape | where the time goes |
|---|---|
| `groupby` over a sorted list with a group of 8% (`score_auc`) | the group is carried through the driver from piece to piece: 10 s or more |
| `set().union(*(d[k] for k in few))` (`device_farms`) | the driver builds the sets: 0.26 of 0.46 s |
| a large returned dict (`account_statements`) | one pickler and one unpickler: 1.1 of 1.4 s |
| `for i in range(len(xs))` | the driver runs the loop |
| `for k in sorted(d): ... d[k]`, on a defaultdict of lists of whole records | native code hands the rows to the Python engine: 21 s |

A last single run, on a much busier machine, gave these gains on 8 cores: `agent_customer_overlap` 3.4, `review_swaps` 4.5,
`bought_together` 4.2, `pass_through_mules` 2.2, `stuffing_addresses` 1.3 (batch 4) and 2.8 (batch 8), `device_farms` 1.2 and
`sellers_sharing_reviewers` 1.1. The last four take under a second on one core, and were not timed on a larger table.
