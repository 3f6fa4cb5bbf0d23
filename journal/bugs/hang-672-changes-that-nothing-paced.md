# hang-672: Administrators' changes, grants and tags could swell the log's history

Found by a model, as the remainder of [hang-556](hang-556-large-changes-swelled-the-history.md). With a node down, an administrator's repeated presplits were never held back. The others were found by reading.

**Cause.** Only tables of users with a quota had an account. A change's size left out a user's rights, a table's expiries and a tag's tables.

**Fix.** `cluster/change_accounts.h` has an account for each user's tables and tags, one for the administrators', and one for each user's rights. Only what repeats a description waits.
So a load's commit no longer does, and nor does taking a right away.

**Cost.** Past a 32nd of the memory, an administrator's change waits for a flush, or for a node that is down to be replaced. 500 tables of 1,001 columns took 4.7 s on 0.4, and about 10 s now, in single runs on a busy machine.

**Tests.** `test_an_administrators_large_changes_wait_too_but_not_a_remedy` and `ChangeAccounts.*`. All four fail once administrators' changes, rights, expiries and tags' tables are not counted.
