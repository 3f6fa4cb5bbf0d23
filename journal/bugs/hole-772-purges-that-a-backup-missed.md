# hole-772: Purged records stayed in later backups in two more ways

**Found by** an independent tester (a model). No release had it.

**How it showed.** An erased value outlasted all earlier backups if its table was dropped and made anew after the purge, or if 0.4's command made the next backup.

**Cause.** Layers were inherited by the table's name, and a new table has had no purge. And the sign that a purge was heeded was the nodes' own `last_purge`, which 0.4 copies.

**Fix.** A backup builds on the layers of an earlier table of that name only if it was this cluster's, and there has been no purge since. The sign is `heeded_purge`, which only the command writes. A purge just after the snapshot no longer hides an earlier one; that was found by reading, and has no test.

**What failed.** Building on no other table's layers made each backup after a restore a full one, which two tests forbid.

**Test.** `test_backups_after_purges.py`.

**Cost.** A table that was made anew or restored is saved whole once, if any table was purged meanwhile or the earlier backup is of another cluster or of 0.4. So is a table that was ever purged, after each backup by 0.4's command.
