# hang-647: `backups remove` failed on two more kinds of full volume

**Found by** an independent tester (a model).

**How it showed.** It failed for lack of space on a volume without free inodes, and from a host of another name when only leftovers were to go.

**Cause.** Only free bytes told that a volume was full. And another host's leftovers were spared, while nothing else made room for the catalog.

**Fix.** It also tries to make a file of the catalog's size, which should find a quota too (not tried). For another host's leftovers, the catalog's copy makes the room, and is written again at the end. A place without that copy remains, as hang-649.

**Not chosen.** Removing the leftovers after 8 s of silence: a paused backup could then finish without its pages, as the catalog would still name it the writer.

**Test.** `test_a_failed_backup_is_removed_from_the_volume_that_it_filled` in `test_full_disks.py`.

**Cost.** If such a removal is killed or fails, `backup.json` is missing until the next backup or removal.
