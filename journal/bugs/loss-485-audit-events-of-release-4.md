# loss-485: Audit events of 0.4 were lost as disks were replaced in turn

Found by an independent tester (a model).

**Cause.** Those lines name no node, so a node that had only a copy did not know who should hold them, and passed them on only as it left.

**Fix.** "No node" is an origin like any other. Its holders are the first three nodes on different machines.

**Not chosen.** Treating a copy as the holder's own event: it would creep round the ring to every node.

**Cost.** In a large cluster those three nodes are sent all events of 0.4, and keep as many as `audit_bytes` allows.

**Test.** `test_audit_bounds.py`: `test_a_node_that_has_lost_its_record_gets_it_back[True]`.
