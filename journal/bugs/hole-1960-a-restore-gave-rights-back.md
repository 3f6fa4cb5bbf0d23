# hole-1960: A restore gave revoked rights back

**Found by** an independent tester (a model).

**How it showed.** A group's lowered right on `'*'` came back, on all live tables. A removed user signed on to the restored cluster. A backup of one table made a test cluster's administrator one of production's. And a user who signed on during a recovery got none of their rights, unsaid.

**Cause.** A restore merged into whoever had no token, which a group never has and a sign-on gives by itself. Backups had neither removals nor revocations, and every backup brought its users.

**Fix.** `plan_import` decides for each user, and warns of each who gets less. It merges only into users who have just signed on, gives nothing on tables that are already there, and keeps the removals of both sides. A backup of some tables brings users only with `--users`. See [the design](../users-in-the-log.md#restores).

**Tests.** `test_restored_users.py` and `test_rights_model.py`.

**Cost.** After a table is dropped and restored, groups must be granted their rights again, as users already had to be. So must everybody, for each but the first of several backups that are restored in turn.
