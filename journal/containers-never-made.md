# Containers that are never made, and whole records

**The problem.** `weight_of_evidence` made a dict for each record, only to merge its items into one of two Counters. The dict was boxed into a log, and the choice tangled both Counters.
A record that was used as a dict stopped its piece, so `t.items()` or `last[k]["country"]` made a loop sequential.

**Method.** One node with two workers on four threads, a million records, and a load of about 100 on 32 threads. Figures are the cluster's processor time in ns a record, over three runs after
the one that compiles. Old and new gave the same `repr`. The new build also has other work of the same day, and was timed later: `account_against_peers`, whose plan hardly changed, went from 23-43 to 10-13.
So trust only ratios well over three.

| job | before | after |
|---|--:|--:|
| `weight_of_evidence` | 2,315-2,667 | 24-50 |
| the same, without `chosen_containers` | | 454-516 |
| the same, without `merged_items` | | 588-1,216 |
| `shoppers_also_visit` | 527-663 | 130-183 |
| counting missing values with `t.items()` | 8,959 (one run) | 9-10 |
| `{**t}` for two days' records | 549-659 | 186-193 |
| `a["country"]` of the account's last record | 1,519-1,858 | 8 |
| a join by `a["tier"]` with a second table | 37-49 | 40-46 |

## Choices

- **Where.** [Flat state](flat-state.md) planned a new pass in `normalize`. But specialising already was scalar replacement, so it got what it lacked: merges, containers from several paths,
  dict entries that only some paths make, and lookups at unknown keys. That replaced `literals.cpp`, half of `spell_out_updates`, and the front end's list of iterators that `Counter.update` may take.
- **The receiver's class** decides what `update` means, and the specialiser's types are guesses. A test at run time would read the Counter, and so tangle it. So the new code marks its assumptions,
  the inference that already ends each attempt checks them, and a failed one leaves that call as written.
- **A choice of container** copies the following code into both sides. Branching at each use would put both variables in one region, and was not built. The earlier trial found that copying gained nothing.
  That held only while the dict was boxed: each change by itself leaves the job over ten times slower than both.
- **Whole records** become column reads in the front end, so neither engine learned anything. A kept record has only the columns that the source names. Widening it for one loop would fail on
  records from earlier passes, so the job starts again with all columns. That costs the passes so far once more, and wider records wherever they leave a piece.

## Jobs that were not parallel

Of the 246 tuning jobs, three splittable ones were not. `shoppers_also_visit` went through a set of a nullable column, and the inference still took None's hash for an address, though the embedding had long fixed it.
Its receipt blamed `next()`, because the refusal cost `groupby` its model, and the reason was not kept for the next run. `suspicious_rings` is still partly parallel: its union-find shortens paths as it goes,
so each change depends on the earlier ones. One pass of `reissue_candidates` fell to CPython. Why was not found, and other changes have since made the job native.

**Tests.** `test_own_containers.py`, `test_whole_records.py` and `random_merges.py`, which also found [an older wrong answer](bugs/wrong-answer-change-through-a-choice.md).
