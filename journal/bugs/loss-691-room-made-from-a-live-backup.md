# loss-691: A removal on a full volume took the pages of a backup that then succeeded

**Found by** a model, by reading the fix of hang-567. No release had it.

**How it showed.** The backup reported success, and its restore failed.

**Cause.** A writer with this host's name was taken for dead, as it would have had the folder's lock. But machines may share a name, and the lock may fail.

**Fix.** No guess decides it. A backup in a folder has a permit, an empty file, which it looks for after making each draft of the catalog (loss-690). A removal lists the leftovers, removes all permits and then all drafts,
and only then reads the catalog. That needs no room, so it also ends hang-649. A writer of 0.4 has no permit, so its files stay until the catalog has changed.
The 8 s of waiting are spared only for a writer of the same boot, and only if the lock was got.

**Not chosen.** Renaming the catalog aside would let a paused first backup put an empty one in its place.

**Test.** `test_no_backup_finishes_without_pages_that_made_room` in `test_backup_folders.py`.

**Cost.** After a reboot, or without locks, the command that follows a killed one waits 8 s. A volume that a killed first backup of 0.4 has filled needs a little room by hand; its folder has no finished backup, so it can be deleted.
