# loss-2104, loss-2106: changes were acknowledged with the commit log on one disk

**Found by** an independent tester (a model), who replaced both machines of a pair at once, and who wrote to a pair the moment that it had formed.

**How it showed.** With two nodes draining and two new ones, the log had one voter and no learner for as long as the drains took. In a new pair that lasted about 0.2 s. Tables and writes were acknowledged, and `status` counted no range short.
When the voter lost its disk, `trust-disks` had no log to go on from.

**Cause.** Two rules counted nodes differently. The number of voters went by those that stay, and learners were given only to a layout of at most three. Underneath, the wait for a second copy asked whether all learners lacked the entry, and took having none for "no".

**Fix.**

- A lone voter waits whenever the layout has a second node, seated or not. The balancer tells the log so, and plans at once when a node joins.
- A lone voter has up to four learners in a layout of any size. One keeps its seat until it has left the cluster or others vote, and a drained one does not leave while it alone has the second copy and a successor is catching up.
- `status` counts such a log as short; see [hang-2141](hang-2141-status-called-a-short-log-safe.md).

Seating the learner in the entry that admits the node would need no wait, but the log knows nothing of commands, and it would not have covered the drains.

**Tests.** `tests/balance/log_copies_test.cpp`.

**Cost.** A change in the first moments of a pair waits for the second node's copy of the log.
