# With one voter, a third node's writes and all reads rested on one log

**Found by** independent testers (models), by reading. Both were then shown in the simulator.

**How it showed.** While the second node's log lagged, a third node that had joined but had no seat acknowledged a write, and the voter answered reads at a snapshot that only it had.
After the loss of the voter's disk, `trust-disks` took both back.

**Cause.** Only the leader's own node could wait for the second log, and only changes did.

**Fix.** Any node can ask the leader to wait, and does unless it has synced the epoch itself or the log has three voters. A read waits as a change does.

**Not taken.** Holding back every answer to a node without a seat would keep it from joining in the place of a dead second node. Reading at the second log's last epoch needs
a watermark that outlives a restart of both nodes.

**Tests.** `SecondLog.*` in `tests/ingest`.

**Cost.** On two nodes, a read through the voter just after a commit waits for the other's sync. The median `get` beside a steady writer took 0.8 to 1.0 ms, and 0.7 to 1.3 ms before, in three runs each by turns on a busy machine.
While the second node runs but cannot write its log, reads of the newest snapshot get `Unavailable`; older ones go on.
With that node down they failed already.
