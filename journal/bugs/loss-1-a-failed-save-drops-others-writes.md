# A failed save or load dropped its table, with others' writes

Found by an independent tester (a model), with no fault, and with a paused node.

**How it showed.** A save or load made its table, another client wrote to it and was acknowledged, and the first then failed, was retried, or
woke from a pause. It dropped the table. Two first `replace`s of one name were mixed.

**Cause.** The table was visible from the start, and the clean-up dropped it on a look that was taken earlier, or on none.

**Fix.** Such a table belongs to a draft, and cannot be found by name. Its load commits as any other, and then `PublishDraft` gives it its name, unless
that is taken. `DiscardDraft` drops only what is unpublished, so it is safe whatever the outcome was. The leader sends it for idle drafts.
A load that loses the race for a name sends its records again, to the winner's table. A save is refused, as it is when another load comes first.

| turned down | why |
|---|---|
| drop only if the table was never written, checked in the log | readers still see it empty, and a killed client still leaves it |
| create the table in the commit | pages are staged on the holders of its ranges, so it must exist before |
| a hidden name, and one command that commits and renames | a restore has many tables, more than there may be open loads, and they must appear together |

**Tests.** `test_new_tables.py`, and `test_changes_once.py` for retries and pauses. The scripts that first showed it waited for the empty table to appear,
which it no longer does; the tests wait for a probe or hold back the request to publish.

**Cost.** One more entry in the log for a load that makes a table. A killed client's draft keeps its disk space for `load_timeout`.
