# hole-555: A user's share of the disks was not checked through a node that lacked the table

Found by an independent tester (a model), whose staged pages filled three of four disks.

**Cause.** Only the node that the client called looked at its disk.

**Fix.** For a page or a write it also asks the holders of the keys: again after each MiB that a holder gets, or after 10 s. A check where parts are stored would have missed writes, which reach their holders after the commit.

**Cost.** One more round trip for such a request, or 0.3 s if a holder hangs and is not yet known to. It falls only on users with a quota who write to such users' tables, and was not timed.

**Test.** `test_a_users_share_of_a_disk_holds_through_a_node_that_lacks_the_table`.
