# hang-550: A user's empty wide tables kept every node from starting

Found by an independent tester (a model).

**How it showed.** 2,100 tables of 1,024 columns with long names took a node of 512 MiB to 4.1 GB. After a restart it never joined, as the layout no longer fitted a message.

**Cause.** The log counted tables, not their columns.

**Fix.** Whatever adds columns or presplit ranges is sent inside `WithinRoom`, which carries the sender's `node_memory_bytes`. The log refuses what would pass that or the message. A user with a quota gets half of what is free.
Commands of 0.4 have no wrapper, so they replay as before. Giving columns a fixed part of the memory was considered, but would refuse restores of clusters that had stayed within theirs.
The same script now makes 112 tables, and peaks at 314 MiB.

**Cost.** The log walks the list of tables for each such command, which was not timed. A restore of more columns than fit the nodes' memory is refused.

**Tests.** `test_a_users_wide_tables_leave_room_for_others` and `Room.ColumnsCountWhetherATableIsMadeWithThemOrGivenThem`.
