# loss-690: In a folder without locks, a command that woke undid later backups

**Found by** a model, by reading the code.

**How it showed.** A backup was paused between comparing the catalog and replacing it. Two more finished. It woke, and they were no longer listed.

**Cause.** The compare-and-swap rested on `flock`, and went on where that failed. A mount whose locks hold on one machine alone gives no error at all.

**Fix.** A writer makes a draft under a name of its own, removes all other drafts, compares, and renames. Of two writers, the later to list either removes the other's draft or sees its catalog. The lock stays, to spare retries.

**Not chosen.** Refusing such mounts would miss those with local locks. The turns of S3 begin only once some command knows that they are needed.

**Test.** `test_a_command_that_wakes_undoes_no_later_backup` in `test_backup_folders.py`. Its first version paused at the rename, and passed without the fix, since all writers shared one partial file. The step `write` fails without it.
The locks are a preloaded library's; no network mount was tried.

**Cost.** The folder is listed for each change of the catalog, so every 2 s. Five full backups of 50,000 records on three nodes took 0.06 to 0.12 s, and 0.06 to 0.10 s on 0.4, run side by side.
