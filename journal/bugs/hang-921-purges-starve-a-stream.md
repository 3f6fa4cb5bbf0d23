# hang-921: Purges in quick succession starve a stream whose broker is slow

**Found by** an independent tester (a model), who tried the fix of [hole-901](hole-901-a-stale-stream-reader-stored-purged-records.md). Release 0.4 keeps up.

**How it shows.** With a purge of its table every 3 s, and a broker that answers after 0.6 s, a stream took none of 450 records in 45 s, three times of three. It caught up within 5 s of the last purge, and lost nothing.

**Cause, by the code.** After each purge the reader's batch is refused, and the reader connects anew. The next purge comes before its first batch commits.

**Fix.** After a purge the reader asks the log for its offsets, and keeps its batch and its connections if nobody else has moved any of them. Those records were then not taken before the purge, so hole-901 stays closed.
Another reader's rejects move no offset, so each later write of rejects asks again.

**Test.** `test_a_stream_from_a_slow_broker_goes_on_between_purges`.

**Cost.** One question to the log for each purge, and a copy of each batch, kept for a second try.
