# hole-867: Nodes that were slow to answer hid a missed purge

Found by reading the code, in the search for hole-866. With the other two nodes paused for about 2 s, a node that had yet to do its missed purge then answered a count. The count was right, but the erased records were on its disk.

**Cause.** A node serves while no other has purged more, and one that did not answer within a second counted as one that had not.

**Fix.** It begins to serve only if most of the log's voters have answered. A purge that has returned was done by one of those.

**Not taken.** Counting only suspects as down. A node that is cut off from one other would then refuse the table for as long as a purge is stuck.

**Test.** `test_nodes_that_are_slow_to_answer_do_not_hide_a_missed_purge`. Without the fix it failed in 6 of 6 runs.

**Cost.** While most voters are slow to answer, such a node goes on refusing. Not timed.
