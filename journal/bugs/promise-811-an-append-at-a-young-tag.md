# promise-811: An append at a young tag was refused, where one at an old tag was made

Found by an independent tester (a model). With another key deleted, it got `SnapshotExpired` after a purge that had spared the tag, or if it committed just as the tag turned older than `snapshot_retention`.

**Cause.** For a young tag, the save gave the log the tag's epoch as the start of its check. The log refuses one that has expired or is before a purge.

**Fix.** Every such save checks from the tag to a new snapshot, and gives the log that. It asks the log before and after whether the changes since the tag are all kept, and if not, the tag must have all its keys.
A purge that spares a tag loses none of them, unless the table was still empty at the tag.

**Test.** `test_saves_at_tags.py`: `test_a_purge_that_spares_a_young_tag_refuses_only_what_it_may_hide`.

**Cost.** Two more entries of the log for an append at a young tag after a delete. Not timed.
