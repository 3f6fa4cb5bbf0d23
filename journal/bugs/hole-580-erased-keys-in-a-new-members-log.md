# hole-580: A new member of the log wrote erased keys to its disk

Found by an independent tester (a model).

**How it showed.** After a purge, a follower was drained or killed. The `commit-log` of the node that took its place had the erased keys, and the purge still counted as done.

**Cause.** A member keeps in memory the entries back to the snapshot before its last, for followers that lag. A purge cleared only the file. If it made the first snapshot, a new member was sent the whole history.

**Fix.** A purge drops those entries from memory too. A leader that missed the purge may still send them, so a node that has purged compacts its log as soon as it has caught up, and does not say that it is done until then. That second path has no test.

**Test.** `test_a_new_member_of_the_log_gets_no_erased_key`.

**Cost.** A follower that lags during a purge is sent the log's state in place of entries.
