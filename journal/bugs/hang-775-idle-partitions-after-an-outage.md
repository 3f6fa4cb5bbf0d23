# hang-775: An outage of two minutes stopped every idle, emptied partition

**Found by** an independent tester (a model). No release had it.

**How it showed.** After the nodes or brokers were away for 128 s, each partition whose records had all expired needed a `stream skip`. 0.4 went on.

**Cause.** The fix of loss-362 doubted every such partition.

**Fix.** That part is undone for a partition that still ends at the stream's offset. One that has new records still stops.

**Test.** `test_a_long_outage_stops_no_idle_partition` in `test_stream_doubts.py`.

**Cost.** A new topic that was filled to that very offset and emptied passes again, as the brokers' answers for it are the same. So the case `empty` of `test_an_emptied_partition_stops_after_a_long_outage` is now expected to fail, under loss-362.
