# The largest presplit slows every other table

Found by an independent tester (a model). It is open.

Two tables of 100,000 ranges each, on three nodes, held turns of 0.78 s on a busy machine, and another table's writes and jobs timed out after 10 s.

A profile of the event loop has no one cause, and nothing quadratic stands out. Many periodic tasks each go through all of the node's replicas: `ReplicaHost::replicas_in`, `reconcile`, `missing`, `lagging` and `report`,
`Upkeep::tend_files` and `plan`, `ReplicaNews::take_in` and `Layout::ranges_on`. None has over 9% of the time, so mending one or two would not show. Each must come to look only at the replicas that have changed.

Giving a presplit fewer ranges than it asks for, such as 10,000 for each node, would avoid it. That was not done, as it takes back a documented limit and leaves the cause.

`test_the_largest_presplit_holds_no_event_loop` is its expected failure.
