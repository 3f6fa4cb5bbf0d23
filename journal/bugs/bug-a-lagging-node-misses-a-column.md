# A read through a lagging node missed a new column

Found by the developers (models), while reading how a name is resolved. It was shown in the simulator only.

**Cause.** A read waited a moment for its node's view to reach the snapshot, and then went on with whatever that had. A scan could lack a column that had been added, and a job could raise for it.

**Fix.** A node that is still behind asks the log when a table last appeared or got a column, and waits for that epoch. It need not wait for the writes after it.

**Test.** `Opening.ANodeThatLagsStillHasEveryColumnThatWasAdded`. **Cost.** One more read of the log, on a node that lags.
