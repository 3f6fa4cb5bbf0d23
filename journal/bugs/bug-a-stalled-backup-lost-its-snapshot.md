# A backup that stalled lost its snapshot

Found by an independent tester (a model), by reading.

A node kept a backup's snapshot for 30 s after each page. If the next took longer, as it does past a stalled node, another reader moved the node's lease on, and a backup over two minutes old got `SnapshotExpired`.
A page now keeps it for the whole of `snapshot_retention`.

**Test.** `test_an_old_backup_keeps_its_snapshot_through_a_stall`. **Cost.** Old versions stay for 90 s longer after a backup.
