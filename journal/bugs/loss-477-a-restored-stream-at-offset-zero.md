# loss-477: A restored stream missed deletes in a partition that had been empty

**Found by** an independent tester (a model). After a restore, `--from 0:0` passed a compacted tombstone. So did a stream of 0.4 after the upgrade.

**Cause.** Offset 0 has no anchor to date it, so it counted as a first reading.

**Fix.** It counts so only with `earliest` or `latest`, or if the table has had no write. Otherwise the backlog may be of any age, and any record that compaction has removed stops it.

**Test.** `test_a_given_offset_of_zero_is_a_first_reading_only_into_a_new_table`. The upgrade was checked with the tester's script.

**Cost.** A compacted partition that a list in `--from` reads from its start, into a table with records, needs one `stream skip`.
