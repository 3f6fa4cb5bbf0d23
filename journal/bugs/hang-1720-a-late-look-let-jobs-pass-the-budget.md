# hang-1720: A late look let jobs take a node past its budget

**Found by** CI: `test_jobs_that_fit_only_one_at_a_time_all_finish` failed in two of three runs, with 519 and 527 MiB of 512.

**Cause.** Only a timely look kept the budget. Six drivers fill the spare eighth of a small node in about 6 ms, and on a busy machine the node's thread, or the zygote that kills for it, waits longer than that for a core.
A fork also added 23 MiB that the node did not count until its next look, so it went on forking spare drivers.

**Fix.** Each process [keeps to an allowance](../memory-budget.md#allowances) until the node has looked again, and a fork counts at once.

**Test.** `test_the_budget_holds_however_late_the_node_looks_or_kills` pauses the node or its zygote. Without the fix they reached 527 and 728 MiB.
