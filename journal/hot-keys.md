# Splitting a hot key whose state grows

On 128 machines the hot account had 3.2 million records, and three per-account jobs did not end in 20 s. Their scans took 0.2 to 0.6 s. The rest was one lane
through the account, which handed a growing list or dict from piece to piece: each hand-over decoded, converted, encoded, hashed and compressed all of it.

## Options

| option | outcome |
|---|---|
| Keep each piece's part of a list aside, and join the parts once | Reasoned only. It is linear, but serves lists alone, and the median is still one process's |
| Copy the key's columns to one node, and run one piece | Reasoned only. About 35 bytes a record into a node that takes 100 MB a second: 3 s for 8 million |
| Fold each piece's writes, and send each piece the entries that it looks up | Reasoned only. It fails as soon as a write depends on a read |
| Work out each record's entry in a keyed stage, and join it back to the record | Reasoned only. Two exchanges of every row, each with the table's whole key |
| End the pass before the key, let CPython run the group on a slice of the table, and start another | Reasoned only. It loses every fact that needs a pass to run to its end. A helper that yields `list(group)` would bring all its records to the driver |
| Plan the finished piece program again for that key, and turn the result into a link | Chosen |

The last works because, within one key, a per-account set *is* state at another key, and a per-account list is a list over a table. Both were split already. Starting from
the finished program means that `groupby`, a dict at the leading key, a variable that the loop resets and a keyed stage are all one case. Starting from the carry at the
first seam means that nothing has to be known of how a group opens. And since the job's objects are not touched, any step can give up and leave a lane.

The planner does not know sinks, so the excerpt appends its calls to lists, and a small program makes them again from there. Sinks that share no variable get separate lists.
With one list, a count that ignores the set would have gone through the set's exchange.

Keeping the state at a stop, to go on from there, would have meant running `finish` in the middle of a key. But nearly every stop is where the state is first made,
a few records in, so the pass's own program runs up to the stop and the attempt is thrown away.

## Figures of 91e379a, where it was first built

Its `bench/hot_keys.py` ran the hot account of a table of 160 million (8 million records) and 1.6 million of its neighbours', in 24 ranges on 8 nodes of one worker, which shared 4 threads
of a machine with a load of 55 to 70. Seconds are the median of three runs after one that compiles, and each digest was the same both ways.

| job | lane: s | MB to the driver | split: s | MB | rounds |
|---|--:|--:|--:|--:|--:|
| spend_jump_against_own_median | 10.2 | 1 | 0.45 | 1 | 3 |
| likely_subscriptions | 9.1 | 130 | 0.93 | 1 | 5 |
| refunds_without_purchase (a set of pairs) | 8.9 | 107 | 1.6 | 1 | 6 |
| refunds_without_purchase (a dict that is reset) | 7.3 | 111 | 0.75 | 3 | 7 |
| new_device_big_transfer | 1.5 | 19 | 0.54 | 0.2 | 5 |

With only four threads this shows the end of the quadratic cost, and little of the parallel gain. It has not been run on separate machines.

On the table of 20 million, where the account has a million records, forcing a split cost 5 to 30 ns more for each of the table's records, and 1 to 4 more rounds. Hence the
threshold of 1.5 million. Keys are split in turn, so the *n*-th largest needs *n* times that.

## What went wrong

- Just after a load, one run took 5.3 s and brought 128 MB to the driver. My guess is that a range was cut between two rounds, which breaks a seam before the split part; a lane
  then ran on through all of that. Lanes now end there. It has not come again, but neither did it in six runs before the change.
- `rows = list(rows)`, the spelling in our own manual, was not streamed, because binding the variable again leaves an `iter` in between. The tests of this work found that.
- A hub whose set is kept whole was split too, and its members then came to the driver, past a small memory limit. Such a key stays in one piece, where it can have a page file.

## Porting it

Two regressions of 0.3 at scale started this: a heap of tree scores, and sets that are only measured. The other design for them was to spread a hot key's set by (key, member) and its list by
position. Planning the key's records again does just that, with the routes that exist, so it was ported. Its forecasts of bounded sums were left out.

**The heap was no hot key.** The specialiser walks a forest as late as it can, so each side of `if len(top) < k` walked it for itself. The prover saw two scores, found no fold, and the heap was
carried. A number is now walked before any branch that reads it. `if best is None or score > best[0]` had the same fault. Six spellings in `test_specialising.py` failed before, and take one round now.

**Lists that need not exist.** `escalating_purchases` and `dormancy_ageing` filter a group into a list, and then walk it or read its end. Streaming had removed the group's own list, and left that one.
It is now applied again to such a list, which differs in that it may be empty. With the split alone `dormancy_ageing` had 24 ms of serial work, and with both 15.

The generators were extended first, with aliases, views, exceptions, prints, helpers, NaNs and mutable items. They and a reading found these:

| fault | found by |
|---|---|
| A closing loop that deleted from the held dict it went through did not raise: the pass made a new version, and the loop kept the old | `random_hot_keys.py`. A loop may now change a held value only if nothing else refers to it |
| Mutable items that a loop had changed could be kept for the next group as they were before | reading |
| `picked[0]` of an empty streamed list did not raise if its result was unused | `random_groups.py` |
| A crash. When `sum` raised on a held list, the traceback kept its stand-in past the key's end, and its table was then dropped through a link that was gone. The link now lasts as long as the run | `random_hot_keys.py`, on a table of 4,000 records; 7,000 seeds on 300 had missed it |
| `escalating_purchases` took 2,527 steps. Each record in the key's first carry became a Python object, and fetched the job's other columns by itself | `bench/growth.py`. I first blamed `max` and the pages of held lists; jobs cut down to `ps[0]` showed it |

`bench/growth.py`, 100,000 records a node, on 40 nodes, before → after. The hot account has 200,000 records, 1.6 times the threshold. Each is the cheapest of three runs, at a load average of
100 to 200, so the nodes' own time is noisy. The path is the pieces' critical path. All answers were CPython's.

| job | serial ms | path ms | steps | kB a node |
|---|--:|--:|--:|--:|
| `batch4.escalating_purchases` | 1,027 → 72 | 973 → 9 | 7 → 9 | 387 → 46 |
| `batch3.dormancy_ageing` | 98 → 15 | 80 → 2 | 8 → 2 | 160 → 6 |
| `batch2.refunds_without_purchase` | 331 → 96 | 155 → 29 | 11 → 8 | 286 → 159 |
| `tuning.refunds_without_purchase` | 132 → 90 | 68 → 19 | 8 → 8 | 175 → 133 |
| `batch4.pin_lockout_preview` | 83 → 61 | 53 → 17 | 9 → 8 | 26 → 233 |
| `batch2.fraud_rate_on_first_device_use` | 92 → 73 | 57 → 23 | 8 → 9 | 66 → 155 |
| `batch2.devices_touching_fraud`, with sets that are only measured | 96 → 114 | 27 → 21 | 28 → 20 | 320 → 471 |
| `batch4.tap_limit_prompts` | 20 → 23 | 6 → 7 | 2 → 10 | 3 → 7 |
| `batch4.new_category_lift` | 33 → 64 | 13 → 18 | 11 → 8 | 6 → 87 |
| `batch3.new_payee_sprees` | 81 → 140 | 42 → 39 | 15 → 28 | 36 → 95 |

That removed the quadratic cases, and **cost more where the key's set stays small**: its records were shuffled, where a lane through two or three nodes was cheap. Such a lane grows with the cluster and the split
does not, so the choice is now by cost. A key with under four times the threshold runs its first pieces, and stays in the lane if its state is no list and has at most 2,000 values. That takes one round more.
Counts from another run, at a lower load, so times cannot be compared:

| job | steps | kB a node: 0.3's plan, always split, chosen |
|---|--:|--:|
| `pin_lockout_preview` | 10 | 26, 233, 18 |
| `fraud_rate_on_first_device_use` | 10 | 66, 155, 44 |
| `new_category_lift` | 10 | 6, 87, 7 |
| `devices_touching_fraud` | 34 | 320, 471, 418 |
| `new_payee_sprees`, still split | 28 | 36, 95, 78 |

The factor of four is an estimate, from 15 to 50 ns a record in a lane against over 100 in a shuffle; it was not measured on full nodes. A dict that forgets, as in `tap_limit_prompts`, used to be guessed in two steps,
and is now skipped like any other. None of these jobs meets the goal of 1.5 times from 10 to 40 nodes: the hot account lies in one node at 10, and its rounds appear only at 40.

## Not done

- A hot key of a later stage, such as the busiest merchant, is still one piece's work. 91e379a found it in samples of the runs, which the exchange does not have.
- Keys are split in turn, so a table with dozens of keys of millions of records still has long lanes.

- A rolling float sum beside a window never forgets its rounding, so it is one lane: 2.6 to 5.5 s here, most of it converting the window at each hand-over. It used to take several
  rounds of forecasts first.
- Windows that do converge cost 450 ns a record or more (1.4 to 10 s for `peak_spend_in_window`), for the same reason: a window is converted at every checkpoint.
- A sort with a key function, or a loop over indexes, in a group's closing code gathers the list in one piece, once.

## In detail, as of 0.6

### Hot keys

| a key that spans pieces, with | is |
|---|---|
| state that forgets, such as a window | guessed and repaired, side by side |
| other bounded state | one lane through the key if it is small. Otherwise the largest keys are split if that takes only folds and running totals, and the rest are [forecast](../docs/internals/passes.md) |
| a list, set or dict that grows (`groups/growth.h`) | skipped by the first round, which counts its records. It is then one lane, or **split** |

Keys are split in turn while lanes run side by side, so each further key must be larger to be worth splitting. That goes for any form of the loop (`src/collections/hot`).
A key of middling size stays in a lane if its state is no list, is still small after its first pieces, and needs more than folds.

1. The finished piece program, with the key a constant and its carry at the first seam, is **planned again as a loop of its own** (`groups/excerpts.h`).
   A set of devices is then state at another key, which is regrouped. A list is held.
2. The driver steps through the code that closes the group. A loop over a held value is a pass, and a median or a sort is
   [the cluster's](../docs/internals/held-collections.md). So are `nlargest`, `nsmallest` and a sort by a key, if that function holds only scalars of the group.
3. The calls that these make are listed in order, and made to the pass's own sinks once all other links chain, when float sums can be guessed. So the key comes to one ordinary link.

A key's state is often made by a record deep inside it, where a filter first passes. The pieces up to that record all start from the same carry at once, and count as far as they chain.

None of this touches the job's objects, so any step may give up. The receipt then says `partly`, and which of these happened.

| if | then |
|---|---|
| the key's updates depend on one another | one piece takes just the fields that they need |
| the closing code needs a large value whole | one piece is given it, once |
| the key's state is made afresh again and again, or its loop cannot be planned | one lane goes on from there |
