# loss-770: A command that woke undid backups of 0.4

**Found by** an independent tester (a model). No release had it.

**How it showed.** In a folder without shared locks, a backup was paused before it renamed its draft. 0.4's command finished two more. The first woke, and both were gone.

**Cause.** The fix of loss-690 rested on each writer removing the others' drafts, which 0.4 does not do. Nor did it remove the partial file of a paused 0.4.

**Fix.** A draft that has passed the comparison is linked to the partial file's name, and is renamed from there after a second comparison. Any write by 0.4 uses that name up. Writers remove it along with the drafts, and read the catalog back to learn whose draft went in.

**What is left.** 0.4 compares before it has any file, so on such a mount its own command can still undo later backups if it is paused there. No later build can stop that. Without links, the draft is renamed, which can replace a partial file that 0.4 is writing at that very moment.

**Not chosen.** A folder under the partial file's name would shut 0.4 out wholly, but also after a kill, and needs room on a full volume.

**Tests.** The two with `0_4` in their names in `test_backup_folders.py`, which make 0.4's file operations themselves. The tester's script, with the real 0.4, passes too. No network mount was tried.

**Cost.** A link and two more reads for each change of the catalog. Five full backups of 50,000 records on one node took 0.11 to 0.14 s, and 0.10 to 0.13 s with 0.4's command, run in turn.

The first form renamed the link without syncing it, which `test_durable_names.py` caught.
