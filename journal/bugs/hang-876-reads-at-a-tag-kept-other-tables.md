# hang-876: Reads at a colleague's tag kept the old versions of other tables

**Found by** an independent tester (a model). It came with the fix of [promise-810](promise-810-a-strangers-tag.md), so no release has it.

**How it showed.** An administrator read one table at its owner's tag three times a second. An unrelated table of 0.2 MiB grew to 188 MiB in five minutes, and a third one's retention rule stopped.

**Cause.** Each read took a lease for the tables that the tag does not keep, and each lease kept the snapshot alive for the next read.

**Fix.** A read by a tag's name takes no such lease. A job still takes one for second tables that the tag does not keep.

A reader of the number keeps it of all that it may read, as at any number, and that includes the later pages of a scan. To lease only for backups was rejected, as their requests are those of a scan.

**Test.** `test_reads_by_a_tags_name_keep_no_other_table`.

**Cost.** None.
