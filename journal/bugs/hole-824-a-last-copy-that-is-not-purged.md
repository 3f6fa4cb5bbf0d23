# hole-824: A repair copied erased records if no purged copy could be had

Found by reading the code, as the rest of hole-822. Both nodes that had purged lost their segments, and copied from the one that had missed the purge. They held erased records until they had purged again.

| option | verdict |
|---|---|
| wait for the source to purge | the last copy may be on a disk that never takes a write again |
| merge on the receiver, before its disk | it would hold the whole range in memory, and a range has no fixed bound |
| **merge on the source, into the reply** | chosen. A merge already gives its segment piece by piece and writes nothing, and the source has its inputs mapped |

`storage/replica_export.h` does that for a replica that its table's purge has not reached. The receiver gets one layer that is purged. No message has changed: a source that is complete through the receiver's trim epoch has heard of every purge that the receiver can have finished.

It replaces hole-822's search for a purged source, which is deleted.

**Tests.** `test_purge_copies.py`, with "none has", and `Updates.ACopyIsPurgedOnItsWayThoughItsSourceCanWriteNothing`.

**Cost.** While a purge is under way, the source of a copy merges the range, in place of the receiver. Not timed.

**A wrong guess.** I took one merge to be enough. But a merge resolves no update below its horizon, and its check stopped the test. Such updates are now resolved first, in memory.
If they would take over a twelfth of the node's memory, the replica goes as it is, since it may be the last copy. The receiver then purges again.
