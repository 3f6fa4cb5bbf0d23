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
