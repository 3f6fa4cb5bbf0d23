# loss-474: A partition that no reader had seen could miss deletes

**Found by** a model, by reading the code.

**How it showed.** The nodes went down before they first read an empty partition, or before the topic gained it. Its first record was compacted away meanwhile, and the stream passed the gap.

**Cause.** Any reading from offset 0 counted as a first reading, whose gaps are from before the stream.

**Fix.** `stream add` records where each partition ends, and only gaps before that count so. A partition that the topic gains has none such. This replaces the guess at whether a partition has transactions.

**Test.** `test_a_gap_stops_a_partition_that_no_reader_has_seen`.

**Cost.** Nothing tells when a partition was gained, so one that was compacted before any node read it needs a `stream skip`.
