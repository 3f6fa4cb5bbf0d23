# hang-865: A drain passed for a repair, and gave majorities to nodes in maintenance

**Found by** an independent tester (a model).

**How it showed.** Of five nodes, two were in maintenance and cleared by `can-stop`. Two others were drained. When the first two stopped, 2 to 38 ranges had no majority.

**Cause.** Only a repair may give a range a second holder in maintenance, and a move counted as one whenever the copy that it dropped was not known to be whole.
Draining the log's leader brings a new one, which has heard from nobody, so a sound holder seems silent for a moment. A log line in the planner showed that in both runs that failed, of six. A range that is too new to be reported looks the same.

**Fix.** A repair needs evidence: the range is short of holders, or one is lost, broken or has a failing disk. Those are the conditions on which a holder is replaced without a drain, so no repair comes later than it would have then.
The action carries that finding to the executor's check after the copy, which had the same mistake.

**A wrong guess.** That only the reports of ranges lagged, so that `Census::is_presumed_to_hold` would do. It needs a report, and the new leader has none.

**Test.** `DrainInMaintenance.*` and `BalancerTest.ADrainedHolderGivesWayToASecondInMaintenanceOnlyOnceItIsLost`, in `tests/balance`. The last also fails with the planner's half of the fix alone.

**Cost.** If only a node in maintenance can take it, the copy of a drained node that has died is replaced after `replace_after` like any other, and no longer at once. Untimed.
