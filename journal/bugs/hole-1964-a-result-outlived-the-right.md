# hole-1964: A kept result outlived the right to its table

**Found by** an independent tester (a model). 0.5 has it.

**How it showed.** While the job's node was down or cut off, the right was lowered and the table dropped. The user then picked up the records.

**Cause.** A table that was gone counted as one that may be read. So leaving a group after the drop took nothing away either.

**Fix.** The right is needed on a dropped table too. The log forgets such rights in time, so a node that sees the drop notes through whom each job's user had it then.

**Test.** `test_a_result_goes_with_the_right_to_a_table_that_is_dropped`.

**Cost.** A node that missed the drop, or has restarted since, may discard such a result though the right was never lowered.
