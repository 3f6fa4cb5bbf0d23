# A client never learnt of new nodes, or was stopped by one

Found by two independent testers (models). One replaced every node under a busy client, which then failed for good. The other added a node whose name the certificate lacked, and TLS clients raised `Denied` whenever they picked it.

**Cause.** A client that connected by address asked for the nodes once. A bad certificate was final.

**Fix.** It asks again every five seconds while it is in use. Once it has reached any node, a bad certificate counts as that node's failure. A client that is idle while all its nodes go must still connect anew.

**Tests.** In `test_moving_on.py`, `test_a_client_learns_of_nodes_that_join_later` and `test_a_client_passes_over_a_node_that_it_cannot_verify`. **Cost.** One small request every five seconds.
