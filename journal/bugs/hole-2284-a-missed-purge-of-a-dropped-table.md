# hole-2284: A node that missed a purge keeps its audit if the table is dropped

**Open.** Found by an independent tester (a model), in the fix of [hole-1965](hole-1965-erased-keys-outside-the-records.md).

**How it shows.** A node is down during a purge, and the table is dropped before it returns. Its audit file keeps a job's parameter, which the other nodes then show too.

**Cause.** A node learns of purges from the tables in the layout.

**Not yet tried.** Keep a dropped table's name, creation and last purge in the layout until every node has confirmed that purge. That adds to the log's state.

**Test.** `test_a_node_that_missed_the_purge_of_a_dropped_table_catches_up`, an expected failure.
