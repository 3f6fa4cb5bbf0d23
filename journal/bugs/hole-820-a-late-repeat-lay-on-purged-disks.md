# hole-820: A late repeat lay on the disks for seconds after a purge had returned

Found by an independent tester (a model), as the rest of hole-733 and hole-812. A node was paused with a write in its queue. The retry committed elsewhere, and was erased. The node woke, and sent its chunk before it heard of the purge.

**Cause.** Holders stored any chunk, and the leader logged any command with its first and last key. They only purged again afterwards.

**Fix.** A chunk says through which epoch its sender has seen the purges. A holder refuses it if one of its tables has been purged since and the trim has passed that epoch. The sender then catches up, and tries the write or page again.
The leader takes the keys out of a commit whose chunk is disowned, expired or all repeats, and out of such a page or one of an ended load.

**Not taken.** Judging by the chunk's expiry would refuse all writes of a node with a smaller `chunk_expiry_epochs`. Refusing the command would fail others in the same call, and leave its outcome in doubt.

**Left.** A chunk that has new writes too, and whose holders all missed the purge: see hole-869.

**Tests.** `test_a_chunk_from_before_a_purge_is_not_stored_after_it`, and `LateCommands.KeysThatComeWithoutRecordsNeverReachTheLog`. Both fail without the fix. Two tries on real nodes did not show a late command without its chunk. None forces a holder to refuse a part of a load.

**Cost.** An epoch more in a message between nodes. A chunk that a purge overtakes is sent again, so a write that takes longer to cross than its table's purges are apart waits until they pause. The leader looks one batch of each chunk up twice. Not timed.
