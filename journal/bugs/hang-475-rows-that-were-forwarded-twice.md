# hang-475: A restart in a shuffle ended a job with "two rows have the same key"

**Found by** a developer (a model), when the fix of loss-307 gave the simulator other dice.

**Cause.** A forwarder that restarts may get the same rows again, and pass them on a second time. Their owner counted its rows only after it had sorted them, and the sort had by then refused them.

**Fix.** It counts first, so the job starts again, as after any other loss. That costs nothing.

**Test.** `EitherOrder.SurvivesALostCounterpartOrItsLink`, whose seed 11 failed.
