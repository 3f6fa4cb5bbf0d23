# promise-61: the audit events of a lone node get no copies later

Found by an independent tester (a model). **Open.**

**How it showed.** A cluster of one grew to four, and its founder was drained. The events from before the growth went with it.

**Cause.** An event is copied as it is written, to as many of two nodes as the cluster has. Neither a join nor a drain sends a file on.

**Not fixed.** No fix was built. Keeping such events in memory would not outlive the restart that growing takes. A real fix has a draining node hand on both of its files, and needs a rule for which
events then make room within `audit_bytes`.

**Test.** `test_the_events_of_a_lone_node_get_copies_when_others_join`, an expected failure.
