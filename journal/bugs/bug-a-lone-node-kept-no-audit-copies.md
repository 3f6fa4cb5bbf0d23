# A node that was alone in its cell kept no copies of its audit record

Found by an independent tester (a model). Draining the 33rd node of 33 erased the record of what it had served.

Copies went only to the node's own cell. They now go to other cells if that has too few nodes, and not to nodes that are draining while there are others.

Test: `test_a_node_that_is_alone_in_its_cell_has_copies`. It costs nothing.
