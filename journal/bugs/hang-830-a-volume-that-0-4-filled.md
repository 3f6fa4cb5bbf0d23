# hang-830: A volume that the first backup of 0.4 filled cannot be cleared

**Found by** a model. It is what is left of [hang-649](hang-649-first-backup-fills-volume.md).

**How it showed.** `backups remove` waits 8 s, and fails with "cannot write catalog.json: No space left on device".

**Cause.** A writer of 0.4 has no permit, so only a new catalog stops it, and until then its files stay. A folder with no finished backup has no `backup.json` to give up for that catalog's room.

**Fix.** Open. Two ways were weighed, and neither was built. Taking the writer for dead is [loss-691](loss-691-room-made-from-a-live-backup.md) again. Removing the catalog needs no room, but loses a backup that a paused 0.4 finishes between the reading and the removal.

**Test.** `test_a_volume_that_the_first_backup_of_0_4_filled_is_cleared` in `test_full_disks.py` is an expected failure. It names the writer as 0.4 does.
