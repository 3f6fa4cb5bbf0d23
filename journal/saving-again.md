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

## A new table appears with its records

A save or load made its table first, and dropped it on failure. With the client and its node both lost, nobody dropped it: the rerun was
refused, and a reader saw no records. A reader saw the same during any such load.

| option | why not, or why |
|---|---|
| let a rerun take over an empty table | readers still see it, and it may be somebody's own |
| create the table in the commit | pages are staged on the holders of its ranges, so it must exist before |
| a flag in `TableInfo` | changes the log's saved state, which would need a second reader |
| **a name that no table can have, `NAME~ID`, and a rename in the commit** | two new commands, and no format changes. Rights go by id, so they stay |

`DiscardTable` drops only a table that is still pending, so whoever is unsure of a commit's outcome can send it. The leader sends it for forsaken ones.

The objection to swapping names, above, holds here too: a job that took its snapshot just before would find the table, empty. It now takes a
new snapshot when a table's first write is later than its own.

Loads that make one table at once used to share it. Now the first to commit makes it, and the others send their records again. Of two saves, the later is refused.
