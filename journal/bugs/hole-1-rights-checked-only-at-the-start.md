# Rights were checked only when a request began

Found by an independent tester (a model).

**How it showed.** A removed administrator made a new one by sending the body late. A save replaced a table seconds after the right had gone. Jobs and kept results outlived the right on a second table.

**Cause.** The token was checked on the request's head, a save's right before its job ran, and a job's right only on its first table.

**Fix.** The token is checked again when the body has come. Each change names its user and the right that it needs, and the log checks that as it commits. A job's node checks all its
tables, under a current lease, before any of the result leaves. A plain write may wait long for room, so each batch names its user too. The log disowns the chunk of a batch that it denies, or a repeat of the command could commit it once the right was back.

**Tests.** `test_rights_in_flight.py`; `test_late_changes.py`; `State.AChangeNeedsItsRightAsItCommits` and `ABatchNeedsItsRightAsItCommitsAndStaysRefused`.

**Cost.** A user's job that takes over a second may end with one more read of the log, and waits for it if the log is down.
Each batch adds its user's name to the log.
