# loss-362: A new topic that has expired as far as the old one

It is what was left of loss-216.

**Cause.** A log is known by its last record before the stream's offset. A partition that has none was trusted, however long nobody had looked at it.

**First fix, in 0.5.** The log keeps when each partition was last seen, to the minute (`CatchUp::seen`, in the unreleased format 4). One that begins above 0 and has no earlier record stops if that is over two minutes ago, until `stream skip`.
A stream of 0.4 has no such time until it is first read, and goes on.

**Why the rest was thought beyond this library.** Every answer that librdkafka 2.0.2 passes on is the same for the new topic as for the old one with one more record: its bounds, records, settings and cluster.
So a reader can only go by time, and two looks are always some time apart, even with no outage. To stop after any break would stop every emptied partition at each restart or change of reader,
which `test_an_expiry_that_a_reader_saw_is_remembered` forbids, and would still leave the time between two fetches. By default Kafka looks for expired records every five minutes.

| other way | why it was not built |
|---|---|
| the topic's id | librdkafka gives it from 2.3.0 on, by its release notes. The header of Debian 12's 2.0.2 has neither topic ids nor leader epochs |
| a request of our own for it | it would need its own TLS and SASL |
| an offset committed to a group, which Kafka deletes with the topic | it needs a right that streams' users were never asked to have, and no real broker was at hand to try it on |

**Fix.** A request of our own after all: the stream keeps the topic's id, and stops at another. Where the brokers give none, an emptied partition stops after any break in its watch, idle or not.
[What a stream can know](../what-a-stream-can-know.md) has the options.

**Tests.** In `test_stream_doubts.py`, `test_a_new_topic_that_has_expired_as_far_as_the_old_one_is_noticed`, with and without ids, and `test_a_new_topic_with_the_same_last_record_is_noticed_by_its_id`. `test_bulk_tls.py` asks for the id over TLS and SASL.
Three tests that forbid a stop after a break now have a broker with ids. Without ids, their brokers give the very answers of the first test's.

**Cost.** With Kafka before 2.8, or with Kerberos, each emptied partition needs a `stream skip` after its reader is replaced, which hang-775 had ended. With ids, none does after any outage, where 0.5 stopped those with new records.
