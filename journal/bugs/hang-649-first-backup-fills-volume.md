# hang-649: Another host cannot clear a volume that the first backup filled

**Found by** reading the fix of hang-647.

**How it showed.** `backups remove` fails for lack of space.

**Cause.** Another host's leftovers go only once the catalog has changed, and there is no `backup.json` to give up for the room.

**Fix.** The removal stops the other host's backup by removing its permit, which needs no room. See loss-691, also for the cost.

**Test.** `test_another_host_clears_a_volume_that_the_first_backup_filled` in `test_full_disks.py`.
