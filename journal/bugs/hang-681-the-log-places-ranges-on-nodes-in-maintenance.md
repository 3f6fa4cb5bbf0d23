# hang-681: The log placed ranges on nodes in maintenance

Found by a model, by reading. It was shown on the log's rules, not on running nodes.

**Cause.** Only the sender of a command heeded maintenance. The log kept a choice that a maintenance had overtaken, and ignored maintenance where it chooses by itself: when a drain has overtaken the choice, and for ranges that are given up.
Two of a range's three copies could so land on nodes that were about to stop.

**Fix.** The log checks the sender's choice and makes its own by the sender's rule. A range that is given up goes to nodes in maintenance only for want of others. Both hold once a node of protocol 5 has joined, so older logs replay as they did.

**Tests.** `Plan.ATableThatWasPlannedBeforeAMaintenanceHasAMajorityWithoutIt` and the next, in `tests/balance/plan_test.cpp`. Both failed without the fix.

**Cost.** None.
