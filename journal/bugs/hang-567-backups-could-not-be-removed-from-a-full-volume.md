# hang-567: Backups could not be removed from a full volume

**Found by** an independent tester (a model).

**How it showed.** `backups remove` failed for lack of space, and freed nothing.

**Cause.** It replaces the catalog before it removes a file, and a new catalog needs room beside the old. So does `backup.json`.

**Fix.** With no room for a catalog, it first removes files that no other backup can come to need, until there is room: leftovers, unless another machine's command may be at work; the catalog's copy; the listings of the backups that are to go.
Pages still go only after the catalog has changed, as a paused backup on another machine could be building on them. A copy for which there is no room is written last.

**Not chosen.** A reserve file would be missing from the places of 0.4. Writing the catalog in place could tear it.

**Test.** `test_backups_can_be_removed_from_a_full_volume` in `test_full_disks.py`.

**Cost.** A removal that is killed on a full volume may leave a backup listed whose listing is gone. Removing it by its number ends that.
