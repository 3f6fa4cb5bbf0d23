# loss-361: Compaction's gaps passed for those of transactions

**Found by** a developer (a model), while loss-217 was fixed.

**How it showed.** A topic had transactions, and its brokers did not tell its settings. A tombstone was compacted away while the nodes were down, and the stream went on.

**Cause.** Markers and aborted records leave gaps too, so all gaps of such a topic were allowed for an hour.

**Fix.** A gap that is in doubt is read again by a client that sees aborted records. librdkafka hands out no marker, but with `consume.callback.max.messages` at 1 each marker moves the position by itself.
So the stream finds the offsets that have nothing at all, and only those stop it. That also ends the needless stops at transactions' gaps.

**The first reading.** A compacted topic has such gaps from before the stream began. Nothing tells them from gaps that arise in that backlog while it is read, and the first fix allowed them an hour.
Now settings that are not told count as the worst ones, a `delete.retention.ms` of 0. As for such a topic, gaps pass only for the reader that took the first record, and for 5 s.

**Not built.** A delete can have been missed only if a record that was taken has gone too. Counting those again at the end would spare some stops, but reads the topic once more, and a live topic loses records all the time.

**Tests.** `test_a_gap_among_transactions_stops_a_topic_whose_settings_are_untold` and `test_the_gaps_of_transactions_stop_no_partition`. `test_a_gap_that_arises_in_a_first_reading_stops_an_untold_topic` is for the first reading.
One case of `test_gaps_are_harmless_unless_tombstones_can_have_gone` expected the bug, and now expects the stop. Two expected a stop at a marker, and now expect it at the missing record.

**Cost.** A backlog whose gaps are in doubt is fetched a third time, by a third client.
Without `DescribeConfigs`, a compacted topic whose first reading takes over 5 s stops, though it may have lost nothing. It goes on with that right, or after one `stream skip` for each partition.
