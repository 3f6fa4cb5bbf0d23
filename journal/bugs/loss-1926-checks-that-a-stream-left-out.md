# loss-1926: A stream skipped records after a tag was restored, and stopped checking topic ids

**Found by** an independent tester (a model).

## A start that nothing vouches for

**How it showed.** A table was restored from a tag's backup, and `stream add` began at the topic's `earliest`, which had expired past the tag. Ten records were missing for good, with a lag of 0.

**Cause.** The log compares a start with the end of the table's last stream, and let it pass if it knew of none. It does not know where streams were at a tag.

**Fix.** In a table with records and no known end, `earliest` must be offset 0. The refusal prints the `--from` that accepts the gap.
[loss-1141](loss-1141-earliest-into-a-restored-table.md) had turned that down, as it also asks of a first stream into a table that was loaded with history. But that table may have the very same gap.
To have a tag's backup name its topics would have missed the backups of 0.6, copies and exports of a table, and ends that the log has forgotten.

**Test.** `test_nor_is_a_table_that_was_restored_from_a_tag` in `test_stream_doubts.py`.

## The topic's id

**How it showed.** The address in `--brokers` was retired, and the stream went on through the other brokers. A topic that was made anew with the same last record then passed for the old one.

**Cause.** The id was asked for only at the addresses of `--brokers`. A failure gave no id, and no id skipped the comparison.

**Fix.** All of the cluster's brokers are asked. A partition that has an id stops while none tells it, and goes on by itself; `stream skip` ends the check, for brokers that never will again. `stream list` says when a stream has no id.

**Cost.** A stream whose brokers all refuse that connection, but not librdkafka's, now waits.

**Tests.** `test_the_id_is_checked_after_the_streams_first_broker_has_left` and `test_a_stream_that_has_an_id_waits_for_one`.
