# hang-673: A hundred small loads ended a node's maintenance

Found by an independent tester (a model). After 110 loads of one record into a table of 500 columns, a stopped node of 2 GiB lost all its ranges. 0.4 kept them.

**Cause.** Each commit repeated its table's description in the log. Since [hang-661](hang-661-small-node-never-trims.md), 4 MiB of those made a trim urgent, whatever the memory.

**Fix.** A commit only names its table, in a new field of the unreleased format 4. Changes make a trim urgent once a node reports that one is waiting, or at a 16th of the leader's memory.

**Cost.** None known.

**Tests.** `Room.LoadsIntoAWideTableAndAFewLargeChangesMakeNoTrimUrgent`, and `test_a_change_that_waits_for_the_trim_counts` for the other side.
