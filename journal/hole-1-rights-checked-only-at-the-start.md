# Rights were checked only when a request began

Found by an independent tester (a model).

**How it showed.** A removed administrator made a new one by sending the body late. A save replaced a table seconds after the right had gone. Jobs and kept results outlived the right on a second table.

**Cause.** The token was checked on the request's head, a save's right before its job ran, and a job's right only on its first table.

**Fix.** The token is checked again when the body has come. Each change names its user and the right that it needs, and the log checks that as it commits. A job's node checks all its
tables, under a current lease, before any of the result leaves. A plain write is checked when its body has come, not in the log: one that waits for room can still commit after its right has gone (`test_open_change_bugs.py`). Closing that needs the user in every batch that the log commits, and was not tried.

**Tests.** `test_rights_in_flight.py`; `State.AChangeNeedsItsRightAsItCommits`.

**Cost.** A user's job that takes over a second may end with one more read of the log, and waits for it if the log is down.
