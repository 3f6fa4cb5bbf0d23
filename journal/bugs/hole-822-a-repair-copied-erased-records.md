# hole-822: A repair copied erased records from a node that had not purged yet

Found by reading the code. A node that could write no segment was paused, so a purge returned without it. It woke, and another node lost its segments. That one copied erased records from it, though the third had a purged copy.

**Cause.** The source of a copy was drawn among all holders. The receiver only purged again afterwards.

**Fix.** For a table that has been purged, it first asks each holder that is up for a purged copy. If none supplies one, it takes any. The fix of hole-824 has since replaced this.

**Test.** `test_purge_copies.py`.

**Cost.** While no holder has finished a purge, a copy takes one more call to each. A holder that fails is asked twice. Not timed.
