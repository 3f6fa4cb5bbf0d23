# loss-1011: A stream missed deletes in gaps that it judged on trust

**Found by** an independent tester (a model). 0.5 has it. Each form left a deleted record in the table, with a lag of 0 and no stop.

| form | cause | fix |
|---|---|---|
| added again from `earliest` | only a list of offsets put a table with records in doubt | any start but `latest` does |
| the same, after the tombstone had expired with the log's start (found while fixing) | nothing remembered where the last stream ended | the log keeps that for the last 256 removals, and `add` is refused |
| the same, in a partition that the topic had gained, or that a list left out (found by a second tester) | the first fix looked only at `earliest`, and at partitions that the last stream knew | both are refused. A restored table is left, as [loss-1141](loss-1141-earliest-into-a-restored-table.md) |
| the topic's settings had changed | today's were applied to the past | the lowest retention seen counts, and 0 for minutes without a look. A new hole stops a topic that is not compacted |
| a producer's clock was ahead | the anchor's timestamp dated the backlog | no timestamp counts |
| a tombstone went within 5 s | Kafka was taken to need longer | only the told retention counts |

[What a stream can know](../what-a-stream-can-know.md) has the options.

**Tests.** In `test_stream_doubts.py`, from `test_gaps_are_harmless_unless_tombstones_can_have_gone` to `test_a_stream_that_is_added_again_jumps_over_no_expired_offsets`, and `test_a_partitions_start_is_a_first_reading_only_into_a_new_table`.
The first expected holes to pass in a topic that is not compacted, and now expects the stop.

**Cost.** A `stream skip` for a true hole after a restore, after an outage of minutes, or past the first batch without `DescribeConfigs`. A backlog with transactions is fetched a third time even if its topic is not compacted, and without that right so is every transaction.
