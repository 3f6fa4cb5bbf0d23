# hole-901: A stream's stale reader stored purged records again

Suspected by an independent tester (a model), by reading the code, and then shown on three nodes. A new leader gave a partition to another node, and the last leader's reader went on for 4 s, with a slow broker.
Meanwhile a record was taken, deleted and purged. The old reader then fetched it. Its commit was refused, so no read showed it, but it was in the intake files and the logs of all nodes, still after 5 s.

**Cause.** Intake knew a repeat by its writer and sequence. Each reader is a writer of its own, so its batch was new.

**Fix.** A batch says when its reader had its offsets from the log. If the table has been purged since, intake stores nothing, and the reader begins anew, as after any refusal. The same holds if the purge comes while the batch is queued.

**Not shown by** 69 pauses of a reader's node. A purge waits until that node has lost its ranges, and by then its readers have timed out.

**Not taken.** Asking the log for the offsets before each batch of a purged table. The answer has all streams.

**Test.** `test_purge_streams.py` failed five times of five without the fix. On a slow machine it may miss its race, and then passes. Nothing tests the batch that is queued, or a table of rejects.

**Cost.** After each purge of its table, a reader drops one batch, waits 0.1 s and connects anew. If purges are under 10 s apart, the wait grows to 5 s. Not timed.
