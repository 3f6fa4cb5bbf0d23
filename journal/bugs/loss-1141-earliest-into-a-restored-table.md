# loss-1141: A restored table is read into from past its offsets

**Found by** an independent tester (a model), who tried the fix of [loss-1011](loss-1011-gaps-judged-on-trust.md). 0.5 has it too.

**How it shows.** A table is restored, and its stream is added without the printed `--from`. The brokers' earliest offset is past the backup's, and nobody is told of the records and deletes in between.

**Cause.** The log remembers where a removed stream ended, but a restore brings only the table.

**Fix.** `restore` gives the log the backup's offsets as a `StreamEnd`, while the table is still in its draft. A backup also keeps the ends of removed streams, so a restored table can be backed up and restored again.
To refuse `earliest` for every table with records would have been sound too, but it refuses the ordinary first stream into a table that was loaded with history.

**Test.** `test_a_restored_table_is_not_read_into_from_past_its_offsets` in `test_stream_doubts.py`.
