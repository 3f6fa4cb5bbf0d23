# hang-621: A parked chunk of several tables held up the purges of sound tables

**Found by** a model, by reading. Another reproduced it.

**How it showed.** Two tables were written at the same time, and then a range of each was lost. One range came back. The purge of its table waited for "its intake files to be past use"
as long as the other was lost. If the first table was dropped instead, the purge of a third table waited.

**Cause.** A parked chunk could hold several tables, and stayed whole while any of them needed it. A holder rightly did not copy it to a new file during a purge, so the old file could not go.

**Fix.** Repacking makes a chunk for each table. A chunk that was parked as it is, or by 0.4, is divided by the leader when a purge waits or space is short: a `Trim` replaces it with what the parked ranges still need.
No `Trim` of 0.4 has that form, so old logs replay as they did.

**Option not taken.** Rewriting the chunk on each holder would break its checksum, and leave the table's least and greatest key in the log.

**Tests.** `tests/system/test_purge_parked.py`, and `State.AParkedChunkIsDividedInItsPlaceAndOnce`.

**Cost.** More parked chunks while several tables have parked ranges, and an entry of the log for each divided chunk. Nothing while no range is parked.
