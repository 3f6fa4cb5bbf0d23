# promise-536: Load balancers kept sending clients to a node in maintenance

**Found by** an independent tester (a model), as a contradiction between two pages.

**How it showed.** `/ready` answered 200 on a node that was about to be stopped.

**Cause.** It asked only whether the node was draining, where other callers ask `is_staying`.

**Fix.** It asks that too.

**Test.** `test_a_node_in_maintenance_is_healthy_but_not_ready` in `tests/system/test_monitoring.py`, which fails without the fix.

**Cost.** None.
