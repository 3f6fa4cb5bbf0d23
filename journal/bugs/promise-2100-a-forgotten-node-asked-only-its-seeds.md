# promise-2100: a forgotten node never joined again once its seeds had left

**Found by** an independent tester (a model), who drained the three first machines and then kept another down for `forget_after`.

**How it showed.** Started on its own disk, the node waited for ever for the three that had left.

**Cause.** It looked for the leader among its seeds alone, though its landmark named the voters. Other restarts worked because the leader calls the nodes of its layout, and a forgotten node is not one.

**Fix.** A node also asks its landmark's voters, from its start. Adding them at its first call to the log was tried, and was too late: it first waits for a sponsor. A node whose seeds and last known voters have all left still needs a new seed.

**Test.** `AForgottenNodeJoinsAgainThoughItsSeedsHaveLeft` in `tests/balance/log_copies_test.cpp`.
