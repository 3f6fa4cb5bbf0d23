# loss-1925: A backup at a tag lacked tables and said `all`, and 0.5 erased its tag

**Found by** an independent tester (a model). Both are new in 0.6.

**How it showed.** An administrator backed up an analyst's tag. It had one table of two, with no warning, and `backups list` said `all`.
And any run of 0.5's `backups remove` dropped the `tag` from the catalog, so that 0.6 restored that backup as the newest, and `--keep` removed it.

**Cause.** The node passed over the tables that a tag does not keep, and the command went by the absence of `--table`. The `tag` was added to format 2, which 0.5 reads and writes back without it.

**Fix.** The node names those tables. The command warns of them, and lists the backup as `some`; it refuses a node of 0.6, which cannot say, unless tables are named.
Nothing names the tables that were dropped since the tag, and 0.6's entries may be wrong, so a tag's backup is at most `tagged`, never `all`.
The catalog has format 3 while it has a tag's backup. 0.5 refuses that, and 0.6 reads it. A command of 0.6 writes it back as format 2, with the tags.

**Tests.** `test_a_backup_at_a_tag_says_which_tables_it_lacks` and `test_a_catalog_with_a_tag_has_a_format_that_0_5_refuses` in `test_backup_options.py`.
