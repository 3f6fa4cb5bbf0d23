# loss-361: Compaction's gaps passed for those of transactions

**Found by** a developer (a model), while loss-217 was fixed. **Fixed but for a first reading.**

**How it showed.** A topic had transactions, and its brokers did not tell its settings. A tombstone was compacted away while the nodes were down, and the stream went on.

**Cause.** Markers and aborted records leave gaps too, so all gaps of such a topic were allowed for an hour.

**Fix.** A gap that is in doubt is read again by a client that sees aborted records. librdkafka hands out no marker, but with `consume.callback.max.messages` at 1 each marker moves the position by itself.
So the stream finds the offsets that have nothing at all, and only those stop it. That also ends the needless stops at transactions' gaps.

**What remains.** A compacted topic has such gaps from before the stream began, and to stop at them would stop every first reading. Nothing tells them from gaps that arise in that backlog while it is read. So without the settings, those still get the hour.

**Tests.** `test_a_gap_among_transactions_stops_a_topic_whose_settings_are_untold` and `test_the_gaps_of_transactions_stop_no_partition`. `test_a_gap_that_arises_in_a_first_reading_stops_an_untold_topic` is expected to fail.
One case of `test_gaps_are_harmless_unless_tombstones_can_have_gone` expected the bug, and now expects the stop. Two expected a stop at a marker, and now expect it at the missing record.

**Cost.** A backlog whose gaps are in doubt is fetched a third time, by a third client.
