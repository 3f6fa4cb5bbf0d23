# Streams from Kafka, exactly once

**Problem.** The records come from Kafka, and there was no connector. One built on the client would be one process, and could not commit offsets with its writes.

## Where the offsets live

| way | verdict |
|---|---|
| In a consumer group, after each write | at least once. A repeat overwrites a later write, or brings back a deleted record |
| As the writer id and sequence of a batch | the log forgets old writers, and two readers must cut their batches alike |
| **In the batch's own commit, as "from this offset to that"** | the log refuses it unless the partition is at the first. No lease or fencing token is needed, so a woken reader is harmless |

Streams are in the members' state, not the layout, so a cluster of 1,000 nodes is not sent every offset. The leader pushes the assignment, and only to the readers; polling would have cost every node a call each second, streams or none.
A reader has one remedy for everything: it asks the log for the offsets and connects anew. That avoids librdkafka's seeking altogether.

## What Kafka does that a counter would not expect

- **Offsets have gaps**, from markers, aborted transactions and compaction. Committing only past records would leave a lag for ever, and a false "offsets are gone" once retention had taken the last marker. The end-of-partition event is committed too.
- **librdkafka goes on after a batch that fails its checksum**, with only an error in the queue. So any error ends that partition's reading.
- **A topic that is made anew** is out of range only until it has grown. Trying again would then pass over its first records in silence, so that stop is kept in the log, as an offset that no partition reaches.
- **An added partition** starts at 0, not at "earliest", so records that expired before it was noticed are reported.
- **A column that was just added** may not be in the reader's view. A record counts as bad only after the schema has been refreshed.

The mock brokers write no markers, and neither compact nor add partitions, so `tests/system/scripted_broker.py` serves its own batches to the real library.

Rejects are written before their batch, under the same condition but moving no offset, and are keyed by offset. One batch cannot write two tables.
A batch is parsed whole; only if that fails is each record tried alone, since some faults show only when the batch is checked.

## Cost

`bench/streams.py --nodes 4`, on four cores of a machine with a load average of over 100, which the mock brokers shared: 73,000, 86,000 and 85,000 records a second, at 29 to 34 µs of the nodes' processor time each, for all three copies.
At that cost 250,000 a second need about eight cores. That was not run.

With four nodes in network namespaces, the leader or another was cut off both ways, each way, and from the leader alone. Records flowed again within 3 to 5 s, and each of 10,292 came once. That run is not among the tests.

**Tests.** `tests/system/test_streams.py`, and two in `tests/cluster/state_test.cpp`.

## The rules as of 0.6

| option of `add` | meaning |
|---|---|
| `--from` | `earliest` (unless given), `latest`, or `PARTITION:OFFSET,...`. `earliest` is refused if it is past where the table's last stream from that topic ended, or stood in the backup that the table was restored from. Partitions that such a list leaves out, or that the topic gains later, are read from their start. Into a table with records, a list must name those whose start has expired |
| `--properties FILE` | TLS and SASL |
| `--rejects TABLE` | where bad records go. It is made if need be. An existing one is refused if a user was granted it who may not read the stream's table, or made or administers it who does not administer that. One that has rejects of this table and topic at offsets still to be read is refused, as new ones would replace them, unless the topic has those very records there, or gaps. The command lasts as long as it takes to fetch them |
| `--ignore A,B` | members of the records to leave out, of rejects too |

A `purge` does not reach the topic, or a table of rejects, which it names. A reject that you delete is not written again, unless you add the stream again from before it.

The properties never appear in a node's log, the audit record or `status`. They are stored unencrypted in the commit log's file while a stream uses them.
Within seconds of a `remove`, a `change` or the table's drop, the nodes write that file anew, and remove any `commit-log-damaged`. One that is down does so when it returns.
