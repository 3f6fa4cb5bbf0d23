# A power cut took the last audit events

**Found by** an independent tester (a model), by reading.

The audit files were written but never synced, so a power cut of the whole cluster could take the last half minute from all three nodes that had it. They are now synced after each round of writing, and
before a rotation. `cluster-id`, which the same lead named, was synced already.

**Test.** `test_events_and_their_copies_outlive_a_power_cut`. **Cost.** At most eight syncs a second on a node that has events. No request waits for them.
