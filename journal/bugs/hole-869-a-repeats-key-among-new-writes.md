# hole-869: A late repeat's key reached the log among new writes

Found by reading the code, as the rest of hole-820. On five nodes, two were paused through a purge, one with a repeat and a new write in its queue. They woke while the others were paused. In all three runs that got so far,
the erased key was then in the others' logs for about a second, until they had purged again.

**Cause.** The chunk has a new write, so it commits, and its command has the least and the greatest key of all its batches.

**Fix.** If a chunk repeats a batch of a table that has been purged, the leader widens its bounds in that table to those of whole ranges. The same steps then left no key in three runs.

**Not taken.** Refusing the chunk. Another copy of its command might commit after its writers had been told that it failed.

**Left, by reading.** A new leader that has yet to apply the first attempt cannot know the repeat. The members then purge again, as before. A page that is repeated in an open load is no such case, as a purge waits for the loads that began before it.

**Test.** `LateCommands.TheKeysOfARepeatAmongNewWritesNeverReachTheLog`. Hole-821's test needed the key to reach the log, so its skipped batch is now a denied one. It fails without hole-821's fix.

**Cost.** Such a chunk may wait for, or end, a save's hold on other keys of its ranges. The leader looks up the batches of a purged table once more. Not timed.
