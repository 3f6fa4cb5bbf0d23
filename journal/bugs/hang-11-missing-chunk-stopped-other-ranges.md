# A missing chunk stopped ranges that it had no record for

Found in the project's own documents. An independent tester (a model) wrote the case, and saw a wiped node wait for a lost chunk that its peers had applied.

**How it showed.** A batch had one record in a table's first range and one in its last. With its chunk's three holders down, no range between could be read.

**Cause.** The log knew only the hull of a chunk's keys. And a replica that was short of a chunk had no other source for it.

**Fix.** A chunk whose bounds take in untouched ranges lists the ids of those that it touches (`cluster/touched_ranges.h`). An id names the same keys for
ever, so the list stays true. It is used only with a layout at least as new as the writer's: with an older one, the parent of a touched range would
seem untouched, and would skip a write. A replica that stays stopped for five heartbeats copies its range from a peer that is further on.

**Tests.** `ChunkOnDeadNodes` in `tests/ingest/isolation_test.cpp`.

**Cost.** `CommitChunk`, `StagePage`, `Trim` and the saved state have a second version. A chunk's description grows by 20 bytes, and 2 for each listed range.

**The list was bounded at first,** at 256 ranges and one more for every 512 bytes, since every relay reads every description. A batch of tiny records fell back on its hull, and ids were cut to 16 bits.
It now has every range, as steps from one id to the next. That is at most 2 bytes for each record, and only a large batch of tiny, scattered records pays more than before.
`test_a_missing_write_stops_no_range_between_its_keys` shows it with 600 ranges.

**Ranges that split or merged after the write** went by the hull at first. Lists of keys would survive that, but are many times larger, and mending every chunk's list at every split would be slow.
The log keeps the layout's changes for as long as the chunks, so it now works out the list anew when a stopped replica asks for that one epoch: what has come only from untouched ranges is untouched. Nothing else pays for it.
`StopsOnlyWhatHasComeFromItsRangesSince` and `test_a_missing_write_stops_no_range_that_has_split_since` show it.
