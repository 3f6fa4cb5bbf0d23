# hang-813: Later purges kept a purge from ending while loads overlapped

Found by an independent tester (a model). Two clients loaded a table in turn, and it was purged every 2 s. The first purge never ended.

**Cause.** Loads and drafts were judged against the table's last purge, and one that was older put off all the table's purges.

**Fix.** The log says for each table through which epoch its purges are free, and nodes finish those. A parked range still puts off all its table's purges.

**That is no bug.** A purge waits for a lost range of its table, as the docs say. On a real node, one waited for it with or without a later purge, and ended once the range was back. Only with the later purge did it name the range. A range that is parked for a lost majority or a repair was not tried with success.

**Test.** `test_purge_waits.py`: `test_a_load_holds_up_only_the_purges_that_followed_it`.

**Cost.** A purge that waits for a load may take a node one more round.
