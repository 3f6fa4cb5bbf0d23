# hole-581: A later purge hid one that a node had missed

Found by an independent tester (a model).

**How it showed.** A node was down through a purge. While a second purge of that table waited for a load, the node came back and served the table, with the first purge's record on its disk.

**Cause.** The node asked the others only about the table's last purge, and none refuses for one that nobody has finished. A purge that began after its return hid a missed one too.

**Fix.** It notes each table's last purge when it returns, and asks whether any node has purged more of that table than it has. Recording finished purges in the log was considered, but then all nodes could refuse a table at once.

**Test.** `test_a_later_purge_does_not_hide_one_that_was_missed`.

**Cost.** Such a node refuses the table until the later purge is done too. So may one that missed only another table's purge, while this table's is stuck. The node that has purged most serves, from a second after its start.
