# hang-662: A waiting change hurried no flush

Found by an independent tester (a model). With `flush_interval=2min` on nodes of 256 MiB, a user's 373rd table of 301 columns got `Unavailable`. 0.4 made all 450.

**Cause.** The fix of [hang-556](hang-556-large-changes-swelled-the-history.md) waits for a trim, which waited for the next flush.

**Fix.** A node on which a table's creator would have to wait flushes at once. Larger nodes of a mixed cluster may still take their `flush_interval`, and so may all if the user has no table left.

**Cost.** Up to one flush a second while that lasts. Speed was not timed.

**Test.** `test_a_waiting_change_hurries_the_flush`. The test of hang-556 relied on this bug to hold the trim back, and now stops a node instead.

**The remainder.** The leader now names the epoch to flush in its word on the cluster's health, once changes or parts pass 4 MiB. So every node does, whatever its size and whoever has tables.
Having each node count for itself was tried first, and left out one that had just restarted.
Tests: `test_large_nodes_flush_for_changes_that_wait_on_a_small_one` and `test_the_changes_of_a_user_with_no_table_left_hurry_the_flush`.
