# hole-380: A node that missed a purge and its table's drop never purged

Found by a model. The node's commit log kept erased keys.

**Cause.** A purge was recorded only in its table, so a whole layout lost it with the drop.

**Fix.** The layout keeps the last purge of each of 1,000 dropped tables, and one epoch for all older ones. That extends format 4 of the log's state, and protocol 5.

**Cost.** Up to 16 KB in the layout.

**Test.** `test_purge_faults.py`: `test_a_node_that_missed_a_purge_and_the_drop_of_its_table_purges`, which was an expected failure.
