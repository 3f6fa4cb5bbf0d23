# An audit event's copies were sent only once

**Found by** an independent tester (a model).

**How it showed.** A table was dropped just after its node's two neighbours had stopped. They came back, the node was drained, and the drop was gone from the audit.

**Cause.** Copies went as notices to the next nodes that were not yet suspects, and nothing awaited an answer.

**Fix.** `AuditCopier` calls them, and tries again each second, other nodes first, until two have taken the events. In a cluster of three it waits for the node that is down.

**Test.** `test_an_event_whose_next_nodes_have_just_stopped_gets_its_copies`, which fails without the fix.

**Cost.** One small reply for each copy, and up to 1/32 of the memory while too few nodes are up. What waits there is forgotten at a restart. A copy that is lost later is still not made again.
