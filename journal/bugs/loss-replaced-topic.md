# A running stream missed that its topic was replaced

**Problem.** [The first fix](loss-offsets-of-another-log.md) compared one record, the anchor, when a reader started. A log that was truncated or made anew, and had grown past the stream's offset, still lost records
in silence if the reader kept running, had no anchor, or found a gap in its place. Debian 12's librdkafka has neither topic ids nor leader epochs.

| way | verdict |
|---|---|
| Check again when a connection drops or a leader changes | a topic can be made anew with neither, and a leader can go and return while the reader's queue is full |
| Read the anchor again before each commit | the first plan, and unsound. A log that is cut *above* the anchor, between two fetches of one batch, keeps it. The batch's last record proves nothing either, as it comes from the new log |
| Read the last record of each fetch again | sound and least, but librdkafka does not say where a fetch ended. Only its debug log, or the addresses of payloads, hint at it |
| Begin every fetch at the anchor | it never advances where one Kafka batch fills a fetch |
| **Read the anchor and the whole batch again, on a second connection that starts afresh** | each record is seen again after its successor was fetched. A log loses only its end, so the two have one past |

Only the last was built. What it does with each finding:

| the second reading has | then |
|---|---|
| another record at the anchor, or in the gap after it | the partition stops for good |
| other records in the batch | nothing has committed, so it is fetched again after 10 s |
| no anchor, and no record before it | it goes on: whichever log this is, no record of it is passed over. That is every idle partition after its retention |
| no anchor, but earlier records | it stops. Compaction and a new topic look the same here, and producers set the timestamps, so those cannot decide. `stream skip` makes the last of those records the anchor |

`stream add` searches backwards for each partition's first anchor. A step over a gap is checked like a record.

**Not detectable.** A new log that has the anchor's key, value and timestamp at its offset, and one whose records below the stream's offset have all gone already.

**Cost.** Each record is fetched twice, and Kafka's batches at either end of ours more often. A reader has two connections to each broker.
`bench/streams.py --records 400000`, on four shared cores of a machine with a load average of 60:

| | records a second | µs of the nodes' processor time for each |
|---|---|---|
| before | 51,000, 61,000, 67,000 | 28.4, 24.9, 24.8 |
| after | 58,000, 82,000, 67,000 | 29.2, 21.5, 24.6 |

That is within the noise. The brokers were on loopback; distant ones add at least a round trip to each batch.

## Two faults of librdkafka 2.0.2

- `rd_kafka_query_watermark_offsets` ignores its timeout. `rd_kafka_offsets_for_times` sends the same request, for all partitions at once, and keeps it.
  The guess that the first could hang a stop or a removal was wrong: a node exits without joining its threads, and a removal does not wait for a reader's. A test now holds that.
- Its SCRAM nonce is refused by Kafka 4, in the words used for a wrong password. So every refused SCRAM login with a library before 2.6.1 names both causes, and the cure.

**Tests.** In `tests/system/test_streams.py`, from `test_every_replaced_log_is_noticed` to `test_a_refused_scram_login_names_the_librarys_fault`.
