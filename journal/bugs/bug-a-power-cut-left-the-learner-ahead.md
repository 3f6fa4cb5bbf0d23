# On two nodes, a power cut under writes stopped the log for good

Found by an independent tester (a model). It was in no release.

**Cause.** A leader sends an entry while it syncs its own copy. After a power cut in between, the learner had an entry that the voter lacked. The rebooted voter took that for a sign of an old disk, and the learner cannot lead.

**Fix.** With one or two voters, a learner is sent only what the leader has synced.

**Test.** `OldVoters.APowerCutDuringAWriteLeavesNoLearnerAheadOfItsVoter`. **Cost.** On two nodes, a write's two syncs of the log follow each other.

**A second fault showed.** The new timing failed `NoLogBehindAMarkIsAcceptedUntilAnOperatorSaysSo`, which had passed only by winning a race. After `trust-disks`, a seed outside the log that had seen more still stopped
every election, and the command does not reach such a node. Its objection no longer counts against a majority that an operator has trusted. It then stops, as a node of the lost history does.
