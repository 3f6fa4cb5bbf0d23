# bug-1721: The balancer threw on a copy to a node that had left

**Found by** an independent tester (a model), in 2 of about 1,800 new seeds of the simulator: 592739235 and 592739316. It was in no release.

**Cause.** A plan takes each range to be where its running action will put it. That action's new holder may have left the cluster since, and the search for ranges that wait for a zone asked for its condition. The exception ended the log's leader.

**Fix.** Such an action is bound to fail, so the plan takes the range to stay where it is. No step of planning can then meet a node that the layout lacks.

**Test.** `Plan.ACopyToANodeThatHasLeftIsNotCountedOn`.
