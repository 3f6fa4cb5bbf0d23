# loss-1141: A restored table is read into from past its offsets (open)

**Found by** an independent tester (a model), who tried the fix of [loss-1011](loss-1011-gaps-judged-on-trust.md). 0.5 has it too.

**How it shows.** A table is restored, and its stream is added without the printed `--from`. The brokers' earliest offset is past the backup's, and nobody is told of the records and deletes in between.

**Cause.** The log remembers where a removed stream ended, but a restore brings only the table.

**Not fixed.** To refuse `earliest` for every table with records, once the topic's start has expired, is sound. But it also refuses the ordinary first stream into a table that was loaded with history.
The fix to try is for `restore` to give the log the backup's offsets, as those of a stream that has ended.

**Test.** `test_a_restored_table_is_not_read_into_from_past_its_offsets` in `test_stream_doubts.py` is an expected failure.
