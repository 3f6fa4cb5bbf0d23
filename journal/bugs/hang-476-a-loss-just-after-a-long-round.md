# hang-476: A loss just after a long round cost that whole round

**Found by** a developer (a model), when the fix of loss-307 gave the simulator other dice. A job under faults took 2.02 times its usual time.

**Cause.** The round's runs, which had copies, were dropped as soon as they had been gathered. The new table got its copy only at the next checkpoint, and a node was lost in between.

**Fix.** A long job copies such a table before the gather returns, and gathers again if it loses an owner meanwhile.

**Tests.** `EachFault.DoesNotRestartARoundThatIsLongerThanTheTimeBetweenTwo`, which failed, and `Checkpoints.ALossAtAnyMomentSoonAfterALongRoundDoesNotCostThatRound`.

**Cost.** The job waits for that copy. Runs have copies only if they took 16 times as long to make as to copy. It was not timed.
