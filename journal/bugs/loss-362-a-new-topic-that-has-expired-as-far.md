# loss-362: A new topic that has expired as far as the old one

**Open for a topic that is made anew, filled and emptied within two minutes, or that ends at the stream's offset (hang-775).** It is what is left of loss-216.

**Cause.** A log is known by its last record before the stream's offset. A partition that has none was trusted, however long nobody had looked at it.

**Fix.** The log keeps when each partition was last seen, to the minute (`CatchUp::seen`, in the unreleased format 4). One that begins above 0 and has no earlier record stops if that is over two minutes ago, until `stream skip`.
A stream of 0.4 has no such time until it is first read, and goes on.

**Why the rest cannot be fixed with this library.** Every answer that librdkafka 2.0.2 passes on is the same for the new topic as for the old one with one more record: its bounds, records, settings and cluster.
So a reader can only go by time, and two looks are always some time apart, even with no outage. To stop after any break would stop every emptied partition at each restart or change of reader,
which `test_an_expiry_that_a_reader_saw_is_remembered` forbids, and would still leave the time between two fetches. By default Kafka looks for expired records every five minutes.

| other way | why it was not built |
|---|---|
| the topic's id | librdkafka gives it from 2.3.0 on, by its release notes. The header of Debian 12's 2.0.2 has neither topic ids nor leader epochs |
| a request of our own for it | it would need its own TLS and SASL |
| an offset committed to a group, which Kafka deletes with the topic | it needs a right that streams' users were never asked to have, and no real broker was at hand to try it on |

**Tests.** In `test_stream_doubts.py`: `test_an_emptied_partition_stops_after_a_long_outage`, and `test_a_long_outage_stops_no_partition_that_can_hide_nothing`.
`test_a_new_topic_that_has_expired_as_far_as_the_old_one_is_noticed` has an outage of a second, and is expected to fail.

**Cost.** After the nodes or the brokers were away for one to two minutes or more, each emptied partition that has new records needs a `stream skip`.
