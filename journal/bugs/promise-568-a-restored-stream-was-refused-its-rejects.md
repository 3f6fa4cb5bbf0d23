# promise-568: A restored stream was refused its own table of rejects

**Found by** an independent tester (a model). No release had it.

**How it showed.** For 11 of 100 backups of a live stream, `stream add` with the printed offsets and the earlier `--rejects` was refused.

**Cause.** A batch's rejects commit one epoch before its offsets. A snapshot or a `stream remove` in between leaves rejects past the offsets, which were taken for an earlier topic's.

**Fix.** `stream add` and `change` read the topic at those offsets. A reject is in nobody's way if the topic has that very key and value there, or if the offset has expired and the stream would write nothing in its place.

**Not chosen.** Committing both in one epoch would not help the backups that 0.4 wrote.

**Test.** `test_a_stream_takes_a_table_with_its_own_rejects_past_its_offsets` in `test_stream_doubts.py`.

**Cost.** Where it was refused at once, the command now reads the topic from the first such reject to the last.
