# hole-821: The log kept an erased key of a late chunk that also had new writes

Found by reading the code, as the rest of hole-487. On five nodes, with hole-820's steps, the two members that did not hold the chunk still had the key in their logs after 21 s, when the script ended.

**Cause.** They wrote their logs anew while the chunk was still in the state. Only its holders waited for its trim.

**Fix.** The purger first waits for a trim past every chunk that has a skipped batch.

**Test.** `LateCommands.TheKeysOfAChunkWithNewWritesLeaveTheLogOfAMemberThatDoesNotHoldIt`. It fails without the fix. On real nodes, hole-820's fix now stops those steps earlier.

**Cost.** A purge may wait for one more trim. Not timed.
