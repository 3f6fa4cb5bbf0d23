# hole-733: A repeat of a write put erased records back on the disks

An independent tester (a model) once saw a segment with erased values on two nodes, just after a cut had healed. Five minutes of random cuts did not show it again. This did: a page of a load lies in a paused node's socket, while its retry commits elsewhere and is erased.
The node wakes and stores the page on all holders. Whether the tester's case was this one is not known.

**Cause.** A chunk counted as late only if its sender's epoch was from before the purge. A node that catches up first gives it a new one. Only the log then saw that it was a repeat, by when the holders had its records and the log its first and last key.

**Fix.** A node that may have been away hears from the log before it takes a write. Before each try at storing, it asks the log about a batch that was first tried before its table's last purge, and about the load of any page for a purged table. A repeat is answered without storing it.

**What is left.** For a chunk that was already crossing between nodes, see hole-820. A copy of a write that never committed, or that the log has forgotten, is stored like a new one.

**Test.** `tests/system/test_purge_strays.py`.

**Cost.** One read of the log for each page of a load into a table that has ever been purged, and for each such write. A load of 100 records into such a table, on three nodes of a busy machine, took 11.9, 14.0, 13.1 ms in three runs, and 10.0, 8.3, 10.3 ms on 0.4.
