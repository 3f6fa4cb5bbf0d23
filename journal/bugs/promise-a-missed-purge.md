# A node served a table before its missed purge

**Problem.** A node that started with a purge to do refused every table for up to 30 s, and then served them all, done or not. One that had only been paused or cut off was never held back.

| way | verdict |
|---|---|
| Wait without a limit | one file that cannot be removed takes the node from every table, and the API from the operator who would see to it |
| Refuse a table on any node that has not finished its purge | every ordinary purge would stop the table on all nodes |
| Refuse other nodes' reads of its copies too | they are at snapshots that lack the purged records, so it hides nothing, and it can cost a range its last copy |
| **Refuse clients' reads, writes and jobs on that table, if its purge may have returned without this node** | |

A node may have been away if it has just started, its own timer is late, it has no recent word from the leader, or that word calls it a suspect. It then asks the log, and counts all purges so far as missed.
A purge cannot have returned in a cluster of one, or before the log is trimmed past it, or while a range of the table is parked. Nothing is refused then, or restarting all nodes beside one dead range would stop the table's other ranges.

`/health` now answers at once, with `purging`. `chunkwise up` waits for that to go, for half of its timeout.

**Cost.** A timer on each node, and one question to the log after each absence. A node that is wrongly taken to have been away refuses the table until its part of a running purge is done.

**Tests.** `test_a_node_whose_missed_purge_is_stuck_serves_only_other_tables` in `tests/system/test_erasing.py`, for a killed and a paused node. No test cuts one off.
It first deleted during the pause, and once found the key in a file afterwards. A woken node stores the delete's own part, which had waited in its socket: a stray copy, which goes within `orphan_after`.
