# hang-640: A copy under way landed on a range's second node in maintenance

**Found by** an independent tester (a model).

**How it showed.** During a drain's copy, another holder and the copy's target went into maintenance, and `can-stop` cleared both. The move then committed. When the two stopped, the range had no majority.

**Cause.** Maintenance was checked only when a move was planned, and no plan moved a copy off such a pair afterwards.

**Fix.** Every move checks again after its copy, and is dropped unless it is a repair. A maintenance can still commit between that check and the move,
so a range whose copies are all whole, with two in maintenance, now moves one of those on if another node can take it.

**Test.** `BalancerTest.ACopyUnderWayGivesNoRangeASecondHolderInMaintenance` and `Plan.ACopyThatWasPlacedAsItsNodeWentIntoMaintenanceMovesOn`, in `tests/balance`. Both failed without the fix.

**Cost.** The dropped copy is made again.
