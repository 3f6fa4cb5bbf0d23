# hang-1912: Planning had no end

**Found by** an independent tester (a model).

**How it showed.** Decision trees with `Money` objects as limits, on 2,000 records, planned until the job's timeout. So did a loop with a rare statement for the driver beside a list of 120,000 tuples.

**Cause.** After an unknown step, each operator ran every special method on every value, in each attempt of the lowering. And each inference described every item of the list again.

**Fix.** A [budget](../planning-budget.md), past which the loop is sequential. Large values are described once for a plan.

**Tests.** `test_planning_effort.py`, and `Slips.ACheckThatFailsInThePlannerCostsOnlyThePlan`.
