# A restore or a replacement ignored writes made meanwhile

Found by an independent tester (a model): the restore on a running cluster, the replacement by reading.

**How it showed.** A restore put the backup's value over a write that was acknowledged while it ran. A record written during `save(mode="replace")` was
overwritten if its key was old, and outlived the replacement if it was new.

**Cause.** A restore's tables were visible and empty until they were loaded. A replacement deletes the keys of one snapshot, and only loads were fenced.

**Fix.** A restore's tables are one [draft](loss-1-a-failed-save-drops-others-writes.md). The log knows each table's last write, and refuses a replacement if one came after the job began.
Deleting whatever is there at the commit was turned down, as it would destroy acknowledged records that the job never saw.

**Tests.** `test_a_restore_is_refused_if_its_table_is_made_and_written_meanwhile` in `test_new_tables.py`, and `test_a_save_is_refused_if_its_table_changed_after_its_first_attempt` in `test_changes_once.py`.

**Cost.** A table cannot be replaced while it is being written to.
