# A job whose spill file had gone ran to its timeout

A lead of an independent tester (a model). Garbage in spill files made jobs start again, as it should, in 10 trials of 10. Deleting the files hung 3 jobs of 5: the holder could not open a part for its worker,
and refused it as if another replica could serve it. The round asked the same node until the timeout.

A file that cannot be opened now loses the job's state as damage does, and the job starts again. 24 trials then all gave the answer.

Test: `Exchange.StartsAgainIfASpilledPartCannotBeOpened`. It costs nothing.

Files were later cut in half, zeroed, half overwritten and deleted under a job on three nodes, four times each. Every job gave the answer, within 10 s, and no node stopped.
