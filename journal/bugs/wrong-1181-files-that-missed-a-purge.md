# wrong-1181: A node served while it had files that had missed a purge

**Found by** the simulator, at seed 5280507 of 6f0fd171.

**How it showed.** A node finished a purge while its segments were hidden. One came back with an erased record, and the node went on counting as purged. No read gave that record, as a stray file joins no replica. But the node answered clients, and told the purge's caller that it was done.

**Cause.** "Purged" was a fact in the manifest about a disk that the node had once looked at. There were four ways past it:

1. A running node looked for new segments only every 10 s.
2. When it found one it purged again, but went on serving. Only a node that had been stopped or cut off refused.
3. A start believed the manifest, whatever lay beside it.
4. An intake file that came back undid nothing. One whose number was ahead of the node's own was not waited for.

| option | verdict |
|---|---|
| finish no purge while files are missing | a deleted folder looks the same, and is far more common. Nor does the manifest name every file |
| look more often | the window stays |
| list the folder before each request | thousands of files for each, and a hung disk would stop reads |
| compare the folder's time of change | the node's own flushes change it |
| **ask the kernel what has arrived** | chosen. `io/real/arrival_watch.h` reads inotify without waiting, and compares the folder's inode for a mount or a link. Names that the node is at work on are its own |

The store counts as purged only while that count stands where it did when the purge began. Any arrival makes the node purge again, and refuse as after an absence. A start does the same for an unnamed segment or a chunk from before the purge.

**Tests.** `ReturnedFiles` in `tests/ingest`, for both folders and both moments; `ArrivingFiles` in `tests/io`; and the last of `test_purge_damage.py`.
The seed itself no longer replays, as the fix changes every run. 1,200 seeds with purges pass, from 20500, 41500 and 5280500.

**Cost.** None on a node that has had no purge. Otherwise a few system calls for each request on a purged table, and for each operation on a segment or an intake file. Not timed.
A node that was killed between a merge of a purged table and the next save purges again when it starts. That rewrites no segment.

**Left.** Where the kernel gives no watch, the node warns, and finds a segment that is copied back within 10 s.
