# What a stream can know of its topic

**Problem.** A reviewer (a model) showed three ways in which a stream kept a deleted record in silence ([loss-1011](bugs/loss-1011-gaps-judged-on-trust.md)), and [loss-362](bugs/loss-362-a-new-topic-that-has-expired-as-far.md) was open.
All rested on something that the stream had not seen: a producer's clock, today's settings for yesterday, a least time for Kafka's cleaner, or a quiet two minutes. The rule now is that a gap, or a log with no past, passes only on what a node has watched.

## When a hole passes

A hole is an offset with neither a record nor a marker. It can hide a delete only if the backlog is older than the topic's `delete.retention.ms` has been at some moment since.

| way | a setting that changes unseen | stops an ordinary stream | verdict |
|---|---|---|---|
| today's setting (0.5) | is missed | no | the bug |
| the lowest value seen | is missed if it is lowered and raised in one outage, however long | no | too weak: lowering it for some minutes is how operators hurry tombstones out |
| any hole after any break | is caught | yes. A first reading of a large compacted topic is full of holes, and its reader connects anew whenever another stream is added or a partition moves | not built |
| **the lowest value seen, and 0 for any two minutes without a look** | is missed only within those two minutes | only at a true hole after a long outage | chosen |
| compare the table's keys with the topic | is caught | no | not built: it reads both whole, and the table may have other writers |

No way but the last is free of a window, since two looks are always apart. Two minutes is what the log can vouch for, as an idle reader writes to it once a minute.

The first plan kept the anchor's timestamp, and only distrusted one in the future. But a restored stream has an unwatched past whatever its age, so the timestamp could never let a hole pass, and its code went.

The 5 s that Kafka was taken to need had two uses. At the end of a partition they saved a third fetch of each transaction; that saving stays for topics that are not compacted, and compacted ones have their real retention.
In a first reading they let small topics through without `DescribeConfigs`. The first batch is safe at any retention, as its second reading shows that each record outlived the holes seen after it. Later batches have no such proof, and now stop.

## The topic's id

| way | verdict |
|---|---|
| `dlsym` for librdkafka 2.3's call | no node on Debian 12 would have it, and no test could run it |
| stop each emptied partition after any break | sound, but every failover would need a `stream skip` for each idle partition. It is now the fallback |
| an offset committed to a group, which Kafka deletes with the topic | needs a right that streams' users do not have |
| **a Metadata request of version 10 on our own connection** | chosen |

The last was turned down before because it "would need its own TLS and SASL". That guess was too high. libcurl is linked already, and connects and does TLS when asked for nothing more; PLAIN is one request, and SCRAM thirty lines.
The link and the request take about 350 lines. Kerberos is left out, so such streams have the fallback.

The id is asked for before a connection's first commit, after any fetch whose partition has no earlier record, and otherwise every 5 s, off the reading thread. The settings are too, so a reader costs its brokers three small requests more in that time.
Another id is a stop that `stream skip` can lift, and not one for good, since a broker that is not Apache's might change an id for no reason. The id is kept by partition, so that a stream of 0.5 adopts it as each anchor is confirmed.

The request's layout was checked against Kafka's `MetadataRequest.json`, and a node got and kept the ids that the mock brokers of librdkafka 2.14 gave, for a short name and one of 200 bytes. The scripted broker's SCRAM is accepted by librdkafka in the same test as by our link. Nothing has run against Apache Kafka.

## The rules as of 0.6

The gaps that transactions leave are no error. A gap that compaction has left stops its partition wherever it may have held a tombstone that the table needs:

| a gap passes | unless |
|---|---|
| while the stream is less far behind than the lowest `delete.retention.ms` that the nodes have seen meanwhile. They look every few seconds | no node could look for a minute or two, or the topic is not compacted now and the gap is newer than the stream |
| in the first batch of a partition, if the gap is older than the stream | |

No gap passes until the stream has first caught up in a partition that the topic gained, or in a table that had records when the stream was added, other than from `latest`.
Give the stream's Kafka user the right `DescribeConfigs` on the topic. Without it, a compacted topic needs a `stream skip` for each partition.

The other partitions go on. `status` and `stream list` give the reason, and the lag in offsets; so do the metrics, as totals.
The lag is 0 only if a broker has shown that within the last few seconds. Otherwise it is unknown.

| cause | with `--rejects` | without |
|---|---|---|
| a record that does not fit the table | it goes there | it stops at that record. Add the column, or change the stream, and it goes on by itself. Or `stream skip TABLE --partition P --offset N` |
| the broker no longer has the next offsets | a row there names them | it stops, until the same `stream skip` |
| the partition has another record in place of the last one taken, as after its topic was truncated or made anew | it stops for good. Remove the stream, and add it again with `--from` | the same |
| the partition ends before the stream's offset | it waits, as the broker may only be out of date. If the topic was made anew, do as above | the same |
| the last record taken is gone, and earlier ones are not, or all went while no node was reading, or none was left, the brokers give no topic id, and the reader was replaced or cut off. Compaction and expiry can do that, but so can a topic that was made anew | it stops. If the topic is the same, `stream skip` at that offset goes on within 10 s, and leaves out nothing | the same |
| the topic has another id, so it was made anew | it stops. Add the stream again with `--from`, or `stream skip` at that offset if the records are the same | the same |
| a gap may have held tombstones | it stops. Read the topic into an empty table, or `stream skip` there to accept all gaps up to the partition's present end, with any deletes that they hide | the same |
| its brokers are away, refuse or are of another cluster, a batch fails its checksum or changes while it is read, or the table takes no writes | it keeps trying, and passes over nothing | the same |

A table of rejects has the key (`table`, `topic`, `partition`, `offset`), the `reason`, and the first MiB of the message's `key` and `value`.
With `--ignore`, those members have the value `null` there, at any depth. A key or value that is no JSON object is then left out whole, as nothing tells where they are in it.

The log's leader gives out the partitions twice a second, to at most 64 nodes (`server/streams/stream_assigner.h`). That only spreads the work: a batch commits only if each of
its partitions is still at the offset where the batch begins, and the settings are those that it was made with. A reader whose batch is refused, or in doubt, asks the log for the offsets and connects anew.
After a purge of its table, it stores nothing until the log has shown that nobody else has taken those records. A batch's rejects commit just before it, with a note of their records.

Each offset is committed with its **anchor**: the offset and checksum (of key, value and timestamp) of the last record before it. `stream add` finds the first anchors.
Before a batch commits, a second connection reads its anchors and records again (`server/streams/kafka_verifier.h`). A log loses only its end, so if they are all still there, it was not truncated or made anew between any two fetches.
That connection also asks a quiet partition for its end every 2 s, and for its anchor every 15 s. A reader that sees all the records expire commits that in the anchor's place.
The stream also keeps the id of its Kafka cluster, and when each partition last had nothing to read (`server/streams/backlog_age.h`). Producers' timestamps count for nothing.
It keeps the topic's id too, which Kafka gives from 2.8 on. Debian 12's librdkafka cannot ask for it, so a node does so on a connection of its own (`server/streams/broker_link.h`), which cannot log in with Kerberos.
Gaps that are in doubt are read by a third connection, which counts markers and aborted records too. It takes half as much memory again while it lasts.

- Without topic ids, a log is known only by its records. A new topic then passes for the old if it has the anchor's very key, value and timestamp at the anchor's offset, if the stream had taken nothing from the old,
  or if it is made, filled and emptied up to that very offset within 20 s under a running reader, or before the first reader after `add` or `skip` begins. With ids, only a truncation can pass so.

- A node takes 1.5 MiB for each stream that it reads, and 320 KiB more for each broker of its Kafka cluster. That may fill a quarter of `node_memory_bytes`, and further streams are refused. Those that exist stop only at half of it.
  A reader unpacks at least one of Kafka's batches from each of its brokers, whatever their size. A batch must arrive within a minute.

## What was left after 0.6

A listing of the known faults named two silent cases, and three ideas for them. Each idea was weighed by reading, and by finding two histories that look alike to the stream. None is sound, so both cases stay open, as loss-2220 and loss-2221, with tests that are expected to fail.

**A `delete.retention.ms` that is lowered and raised unseen (loss-2220).** A hole where a tombstone was removed in that time, and a hole where an overwritten value was compacted, give the same answer to every request that Kafka has. Settings have no version or time of change.
The expected failure and `test_gaps_are_harmless_unless_tombstones_can_have_gone` give the stream the same kind of log, and ask for opposite results.

| idea | why not |
|---|---|
| stop at any hole after any break | the table above calls it sound, which was a wrong guess. A reader that is only behind looks every 5 s, and the setting can go down and up between two looks. It shortens the window, and makes each move of a partition in a first reading a stop |
| stop at every hole past the first batch | sound, but no compacted topic could then be read without a `stream skip`, which accepts just the same risk |
| compare the table's keys with the topic | a key that only the table has may have been deleted, or loaded, written by a client, taken from another topic, or expired in this one. Records do not say where they came from |

**A new topic without an id, or a truncation (loss-2221).**

| case | |
|---|---|
| the same key, value and timestamp at the anchor's offset | a longer anchor moves the case and keeps it, and compaction changes what lies before an anchor by right. Leaders' epochs would show a truncation, but Debian 12's librdkafka does not pass them on |
| the stream had taken nothing. The idea was to stop such a partition | past offset 0 it already stops after a break. At offset 0 it reads the new topic whole, so the table is what a new stream would give. Stopping would halt each unused partition at each failover |
| Kerberos | sound, and not built: it needs GSSAPI on our own link, and no test has a key server. `stream list` now says when a stream has no id |
