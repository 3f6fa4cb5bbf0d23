# wrong-482: A save that was taken over filled a later table of its name

Found by a model, by reading. The target was dropped and made anew, perhaps by another user, and the job's node was lost. The records went into the new table. So did those of a save that its client sent again.

**Cause.** Each run looked the name up afresh. The fences see only a table that has been written to.

**Fix.** A later run refuses a target that was made after the save's first attempt, as the first run would have.

**Cost.** None.

**Tests.** `test_taking_over.py`: the two that end in `fills_no_later_table_of_its_name`.
