# promise-646: A stream was refused its own rejects once one was compacted away

**Found by** an independent tester (a model). No release had it.

**How it showed.** `stream add` said that new rejects would replace the old, and advised deleting what was a record's last copy.

**Cause.** A gap at a reject's offset was taken for another record there.

**Fix.** A reject in a gap is in nobody's way, also if the gap ends the partition. One at or past the partition's end is still refused.

**Test.** `test_a_reject_that_was_compacted_away_is_in_no_stream_s_way` in `test_stream_doubts.py`.

**Cost.** None.
