# promise-746: Jumps of the clock expired a snapshot early

The history checker's page said that they might, and a model tried it.

**The time of day does not matter.** On three real nodes that jumped a year ahead, a snapshot with a retention of 12 s was read after 11 s.

**The monotonic clock did, a little.** In the simulator, 15 jumps of an hour expired a snapshot within 15/16 of its retention. Each counted as two heartbeats, or a second, of the log's working time.

**Fix.** A step of over two heartbeats counts for nothing. A smaller jump cannot be told from a busy machine, and counts.

**Cost.** Old versions and idle loads stay a second longer for each pause of the leader.

**Test.** `Replicas.AJumpOfTheClocksExpiresNoSnapshot`, which fails without the fix. Its first form was wrong: it let the snapshot age for a whole retention before the jumps.
