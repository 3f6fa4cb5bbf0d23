# hang-565: A drain left the log's majority to nodes in maintenance

**Found by** an independent tester (a model).

**How it showed.** Two of five nodes were in maintenance, and `can-stop` had cleared both. A third was drained, and the log shrank to three voters, with both among them. When they stopped, so did the cluster.

**Cause.** The fix of hang-208 gave no new seat to a node in maintenance, but the choice of seats to drop ignored maintenance. Ranges had a like gap, found from the code: once one holder in maintenance had stopped,
a drain counted as a repair, and could move a sound copy to a second such node.

**Fix.** Seats in maintenance go before sound ones. If the log would still have no majority without those that are in maintenance or out of touch, it stays as it is. A seat that was given just as its node went into maintenance
moves on, if the majority rests on it. A sound copy never moves to a range's second holder in maintenance.

**Test.** `Plan.ADrainLeavesTheLogAMajorityWithoutTheNodesInMaintenance` and the two after it, in `tests/balance/plan_test.cpp`.

**Cost.** A drain may wait until a maintenance ends.
