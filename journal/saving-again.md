# Replacing a saved table

## Problem

A daily job must replace or extend yesterday's table, and a reader must see the old records or the new ones.

## Options

| option | why not, or why |
|---|---|
| drop, then save | there is a moment without a table, and a failed job leaves none |
| save under another name, and swap the names in the log | the table's id changes, so rights and retention must be copied and running jobs fail. A job that took its snapshot just before the swap would find the new table, empty |
| **one bulk load whose first pages delete every key** | segments already hold deletes, and a later page wins. The id, rights and earlier snapshots stay |

Only the last was built. It reads and writes the old keys once, and cannot change a column's type.

The keys are read at a snapshot, so a load that came between would survive the replacement. `CommitNextLoad` refuses the commit in that case. It also fences
off a paused node that wakes after the client's retry has committed. That command came first for `load --line-column`, where two loads at once took the same numbers.

A list's key is its position, so appending one would replace yesterday's first rows. Numbering on from the last is not safe to retry. It is refused without a key.

An empty result shows no types. Making no table would break the next line of the analyst's script, and guessing would refuse tomorrow's result. So it
makes a placeholder, known by having never been written and only `bool` columns, which the next save drops.

## The rules as of 0.6

Writes and loads are sent as `UnlessHeld`, and again when the hold has ended. After 2 s, or half of their timeout, they are sent bare. A bare commit in the interval, another checked load or an expiry
ends the hold, so the save's commit is refused and it goes back to step 2. Thus no clock decides anything, and a save whose node dies holds nobody up for long.
Merges keep every delete above the retention epoch, and the commit is refused if that has passed the job's snapshot.
After an older tag they lose only records that came and went. So a save at one goes ahead if the tag has all its keys, or the log has seen no delete or expiry of the table since.

A save of updates is checked if its job asked for a column that it sets. Step 2 then compares those columns of its changed records at both snapshots.
