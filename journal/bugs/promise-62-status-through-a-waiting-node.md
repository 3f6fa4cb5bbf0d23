# A node that could not open its data said that its cluster was not serving

**Cause.** `serving` was false both when the commit log did not answer and when this node could not reach the log's epoch. The second is true of any node that has not joined, or is far behind, and says nothing about the others.

**Fix.** The two are told apart. In the second case `serving` is null and `trouble` has the node's reason, unless the log has no other member. `chunkwise status` then asks the log's members, and prints the first node's trouble above their answer.
The Python client goes on to its other addresses. The web page says "unknown".

**Not chosen.** Refusing with `Unavailable` would make clients move on by themselves, but `status` must answer where no node has joined. Saying true would tell `chunkwise up` that its node is ready,
and `down --node` that a node has left, since the list of nodes is empty there. The node could fetch the layout itself, but it would lack the leader's word on which nodes are up.

**Tests.** `test_such_a_node_does_not_say_that_its_cluster_is_not_serving` and `test_the_status_through_such_a_node_is_that_of_its_cluster`. None covers a joined node that is behind, or the page's word.

**Cost.** Two more requests, only through such a node.
