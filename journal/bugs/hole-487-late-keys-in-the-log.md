# hole-487: A late write left its keys in the log after a purge

Found by a model, by reading. The docs had it as a limit.

**Cause.** Only a node that stored the late chunk purged again. Its command, with the chunk's first and last key, reaches every member.

**Fix.** The state machine tells its node of each chunk whose records it did not take. If that was sent before the last purge, the node purges again, which rewrites its log.

**Left.** A chunk that also has new writes: see hole-821.

**Cost.** One more pass of the purge on each member.

**Tests.** `LateCommands.TheKeysOfARepeatedWriteLeaveTheLog` and the one after it.
