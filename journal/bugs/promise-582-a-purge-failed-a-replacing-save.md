# promise-582: A purge failed a save that was to replace its table

Found by an independent tester (a model).

**How it showed.** A job saved with `mode="replace"` into a table that it did not read. That table was purged meanwhile, and the save got `SnapshotExpired` after all its work.

**Cause.** The keys to delete were read at the job's end, at a snapshot from its start.

**Fix.** If that has expired, they are read at the latest. Any write in between refuses the save anyway.

**Test.** `test_a_purge_does_not_fail_a_save_that_replaces_its_table`.

**Cost.** None.
