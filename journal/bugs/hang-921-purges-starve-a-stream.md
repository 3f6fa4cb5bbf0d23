# hang-921: Purges in quick succession starve a stream whose broker is slow (open)

**Found by** an independent tester (a model), who tried the fix of [hole-901](hole-901-a-stale-stream-reader-stored-purged-records.md). Release 0.4 keeps up.

**How it shows.** With a purge of its table every 3 s, and a broker that answers after 0.6 s, a stream took none of 450 records in 45 s, three times of three. It caught up within 5 s of the last purge, and lost nothing.

**Cause, by the code.** After each purge the reader's batch is refused, and the reader connects anew. The next purge comes before its first batch commits.

**Not fixed.** The reader could ask the log for its offsets again and keep its connections. That was not tried. The fix of hole-901 stays, since erased records on a disk are worse than a lag.

**Test.** `test_a_stream_from_a_slow_broker_goes_on_between_purges`.
