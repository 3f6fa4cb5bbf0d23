# loss-631: A stream of 0.4 passed a tombstone that went during the upgrade

**Found by** an independent tester (a model). The brokers did not tell the topic's settings, and the table kept the deleted record.

**Cause.** 0.4 did not record where a partition ended when its stream began. The end at the first reading after the upgrade stood in, so the whole backlog got the hour that a new stream's is allowed.

**Fix.** The stream's position stands in, as with `--from`.

**Test.** `test_a_stream_of_0_4_stops_where_compaction_has_overtaken_it`, on a folder that 0.4 wrote.

**Cost.** A stream that is upgraded in its first backlog of a compacted topic, with the settings untold, needs one `stream skip` for each partition.
