# hang-661: A small node waited for a trim that a larger leader never made

Found by an independent tester (a model). With three nodes of 2 GiB and one of 256 MiB, the small one refused a user's new table after four presplits, for all of the 90 s tried.

**Cause.** The fix of [hang-556](hang-556-large-changes-swelled-the-history.md) waits at a 32nd of the node's own memory, but trimmed at a 64th of the leader's.

**Fix.** 4 MiB of changes are worth a trim on any leader. That covers nodes of 128 MiB or more.

**Cost.** Large leaders trim sooner after large changes. Speed was not timed.

**Test.** `test_a_large_leader_trims_for_changes_through_a_small_node`.
