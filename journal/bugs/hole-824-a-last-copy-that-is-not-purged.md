# hole-824: A repair copies erased records if no purged copy can be had (open)

Found by reading the code, as the rest of hole-822. Both nodes that had purged lost their segments, and copied from the one that had missed the purge. They held erased records until they had purged again.

**Why it is open.** Waiting for the source to purge would leave the last copy on a disk that may never take a write again. A fix must merge the copy on its way, before it reaches the disk. That was not tried.

**Test.** `test_purge_copies.py`, with "none has".
