# hang-641: A table made during drains rested on two nodes in maintenance

**Found by** an independent tester (a model).

**How it showed.** Of five nodes, two were in maintenance and two were draining. New tables got two of their three copies on the first two, and were unavailable once those stopped.

**Cause.** With too few usable nodes, placement filled up in the order of ids. The log's rule also replaced any choice that named a draining node with one that ignores maintenance.

**Fix.** Draining nodes make up a new range's majority. The rule accepts them while two or more nodes are in maintenance, but only from protocol 5 on, so that older logs replay as they did.

**Test.** `Plan.ATableMadeDuringDrainsHasAMajorityWithoutTheNodesInMaintenance`, in `tests/balance/plan_test.cpp`, for every order of the nodes. It failed without the fix.

**Cost.** The drain has those copies to move too, once the maintenance ends.
