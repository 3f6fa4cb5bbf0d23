# On a full disk, the audit record took the commit log's room

Found by an independent tester (a model).

**How it showed.** Writes had filled three disks as far as they may. A reader's jobs with large sources then filled the rest through the audit record, so no table could be dropped, and after a restart no node joined.

**Cause.** The audit's files are not written through the node's disk, which keeps [that room](../disk-reserve.md).

**Fix.** They may take a quarter of it. Beyond that, lines wait in memory and go to the other nodes, as on any full disk.

**Test.** `test_the_audit_record_leaves_the_commit_log_its_room`. **Cost.** One look at the disk's free space for each line, off the event loop.
