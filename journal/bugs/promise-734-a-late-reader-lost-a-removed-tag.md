# promise-734: A late reader of a removed tag lost it

Found by an independent tester (a model). A job was accepted at a removed tag's number near the end of `snapshot_retention`, and got `SnapshotExpired` as it ran.

**Cause.** The log heard of the reader only at the node's next periodic renewal, by when the tag had gone.

**Fix.** A reader of a removed tag renews the lease at once, and then checks that the tag is still there.

**Test.** `test_tag_numbers.py`: `test_a_late_reader_keeps_a_removed_tag`.

**Cost.** One entry of the log for each request at such a number, as for any older snapshot.
