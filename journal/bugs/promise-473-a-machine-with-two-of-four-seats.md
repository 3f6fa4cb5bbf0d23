# promise-473: One machine could stop the log while its members changed

**Found by** a developer (a model), in [an earlier fix](bug-can-stop-while-the-log-grows.md).

**How it showed.** On its way from three members to five the log had four, and a machine with two of them stopped it by failing. So it was on the way back, and when a seat moved within a machine.

**Cause.** Voters changed one at a time.

**Fix.** Joint consensus, where the log survives any machine's failure both before and after, and two of the voters concerned share one. One entry marks voters as old or new, and then every quorum is needed in both sets.
Whichever member leads once that is committed removes the old ones. Other changes still go one voter at a time. The Spin models were not extended.

**Weighed, and not built.** Letting two of four suffice if they are on two machines is unsafe: such a pair need not meet a majority of the five that follow.

**Tests.** `SharedMachines.AnyOneMayFailAtAnyMomentOfAChange` and `Faults.NorWhereVotersShareHostsAndChangeJointly`.

**Cost.** `commit-log` has format 2. Such a change waits until all its new members have caught up.
