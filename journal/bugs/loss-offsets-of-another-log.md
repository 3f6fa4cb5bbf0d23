# A stream went on at its offsets in another log

**Problem.** Nothing said which log a stream's offsets belonged to. After `stream change --brokers` from a cluster with 5 records to one with 8, the table got the last 3, and nothing stopped.
A topic that was made anew or truncated, and had grown past the offset, did the same. [A review](../s3-and-kafka-reviewed.md) found it.

| way | verdict |
|---|---|
| Leader epochs and topic ids | exact, but they need librdkafka 2.1 and 2.3, and Debian 12 has 2.0.2. Not tried |
| The cluster's id alone | it misses all that happens within a cluster |
| **The last record's offset and checksum, and the cluster's id** | the record covers all three causes while it lasts. The id covers a move once it is gone, and lets `change` refuse at once |
| Checking again after each error of the connection | a topic can be made anew with no such error. Not tried |

A reader starts at the last record instead of at the offset, so the check and the new records come from one run of fetches. What follows from that:

- **A record between the two is a difference too**, since the stream saw a gap there. So rejected and skipped records must count as the last one, or a restart after `stream skip` would stop for good.
- **Offsets that expired unread** move the fingerprint past them. A replica that still had them would otherwise look like another log.
- **A log that ends within the gap** is no longer out of range; it gives an early end of partition. A follower can give that too, so the leader is asked before the partition is stopped.
- **A last record that has expired** is out of range though nothing was missed. The reader starts again at the offset.
- **Another cluster's id does not stop a partition for good**, since a wrong address can be put right.
- The leader's digest of a stream's settings leaves the fingerprints out, or every batch would restart the readers.

**Cost.** 17 bytes in the log and one checksum for each partition of a batch, and one record fetched again for each partition when a reader starts. It was not timed.

**Left open** then, and [closed since](loss-replaced-topic.md): a reader that keeps running, since librdkafka reconnects by itself; a partition that has given no record; and a new log with a gap at that place.

**Tests.** In `tests/system/test_streams.py`, from `test_a_topic_that_was_made_anew_and_grew_while_the_nodes_were_down` to `test_every_replaced_log_is_noticed`.
