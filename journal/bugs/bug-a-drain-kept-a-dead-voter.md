# A drain just after a death kept the dead node as one of three voters

**Found by** an independent tester (a model), by reading.

**How it showed.** One of five nodes died, and another was drained within 15 s. The log shrank to three voters and kept the dead one, so one more failure would have stopped it though three nodes were up.

**Cause.** A node counted against its seat only once it was lost.

**Fix.** When the log shrinks, voters that its leader is out of touch with go first. That takes half a second to notice. A death within that is like one just after the drain.

**Test.** `Balancer.ADrainJustAfterADeathLeavesThreeLiveVoters`. It costs nothing.
