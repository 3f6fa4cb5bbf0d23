# hang-649: Another host cannot clear a volume that the first backup filled

**Found by** reading the fix of hang-647. It is open.

**How it showed.** `backups remove` fails for lack of space.

**Cause.** Another host's leftovers go only once the catalog has changed, and there is no `backup.json` to give up for the room. No fix was tried, for lack of time.

**Test.** `test_another_host_clears_a_volume_that_the_first_backup_filled` in `test_full_disks.py`, expected to fail.
