# hang-1460: A purge waited for ever for an intake file, after a restart

**Found by** CI, in one run of `test_writes_that_shared_a_chunk_with_a_lost_range_are_purged[as it is]`. It then passed 60 runs of 60 on a busy machine.

**Cause.** A chunk that was parked as it is counts as parked on its holder only until the next start. After that the leader names it once, the holder notes its commit,
and the holder's next clean-up parks it again. The clean-up chose its chunks, asked the log about them, and then forgot every commit up to the trim epoch.
So a commit that was noted during that question was lost. The chunk was then neither past use nor parked nor an orphan, and nothing moved it out of its file.

**Wrong guesses.** A file number used twice while the folder was empty, and a shared chunk that the leader did not divide.

**Fix.** A commit is kept for as long as its chunk is here and not parked.

**Test.** With a sleep of 700 ms after the question, the test above failed 2 runs of 8 with the same message, and none of 24 with the fix. `ACommitThatIsHeardOfWhileOthersAreDroppedIsNotForgotten` sets that order.
