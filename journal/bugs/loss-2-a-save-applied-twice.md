# A save was applied twice

Found by an independent tester (a model), with a proxy that lost one reply.

**How it showed.** A fee of 5 turned 100 into 90. A retry undid writes that were acknowledged in between, or said that nothing was written when the first attempt had committed.

**Cause.** Nothing recorded that a save had committed. Only a new table's id showed which call had made it.

**Fix.** The commit is a `MakeChange` under the call's id, and the log remembers its outcome with the number of records (`cluster/outcomes.h`).
A retry asks first, so the job does not run again. Before a node reports a failure that another attempt or its own commit could belie,
it commits `EndAttempt`. That either gives the outcome, or keeps those attempts from ever committing; failing that, the error is `OutcomeUnknown`. A job
that is committing can no longer be cancelled. A long job renews its age every 10 s, so that 20,000 other changes do not make it unknown.
`run --detach` may still start a second job after a lost reply, as the first one's node may be dead, but only one of them saves.

Remembering refusals with their text was turned down: it needs far more memory, and only the last attempt's answer is heard.

**Test.** `test_changes_once.py`, with the reply lost, the request late, and the node paused before and after the commit.

**Cost.** A save has one more read of the log, and one or two small entries for its clean-up.
