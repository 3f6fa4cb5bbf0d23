# hang-732: Later purges kept a purge from ending

Found by an independent tester (a model). A user purged his own table of 100 MB twice a second, and the purge of another table, of 100 records, never ended.

**Cause.** A node finished a round only when all tables were clean through their newest purges at one instant. Two more ways were found by reading: a write in flight counted as late for every purge if it preceded the newest, and clients watched a table's last purge and not their own.

**Fix.** The store notes for each table how far its files are clean. A round ends when a newer purge comes, so the next does not wait for another table's rewriting. A write is late only for the purges that followed it. Clients ask about their own purge.

**Test.** `test_purge_waits.py`: `test_later_purges_do_not_hold_up_a_purge`, for another table and for the same.

**Cost.** While purges keep coming, a node writes its commit log anew more often.
