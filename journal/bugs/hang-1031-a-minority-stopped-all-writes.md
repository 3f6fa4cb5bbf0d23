# hang-1031, hang-1032: A lost zone, or one slow node, stopped all writes

Found by an independent tester (a model).

**How it showed.** With one zone of three killed, 30 nodes with 40,000 ranges and a quota of 32 MB refused every write for 58 s and more. So did five nodes of which one had a link of 3 Mbit/s; `status` called it `up`, and named no cause.

**Cause.** The trim waited for every holder. A dead one left its ranges one command at a time, and a slow one never did.

**Fix.** The trim [leaves a minority behind](../leaving-behind.md). `status` names the nodes that hold writes up.

**Tests.** `tests/balance/minority_test.cpp`, `tests/ingest/left_behind_test.cpp` and `Laggard` in `tests/cluster/trim_plan_test.cpp`.

**Cost.** A node that was left behind copies all its ranges again.
