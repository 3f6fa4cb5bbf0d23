# A node served the replicas of a lost history

Found by independent testers (models).

## How it showed

A node was away during `trust-disks`, and came back once the new history had more epochs than its own. It joined, served the writes that had been given up,
lacked newer ones, and gave its copy to peers. A node that did stop was let in by the next restart. So was a founder that had been stopped for its old disk.

## Cause

A replica knew only the number of its last epoch, and so did the feed. The hashes that tell histories apart were checked for calls to the log, and
kept in memory alone. So a node that had merely been paused had the same fault: it asked for the epochs after its own, and got another history's.

## Fix

- Feeds, deliveries, layouts and copies of replicas carry a stamp, and `LogClient::follow` checks it before they are used. One leader writes one history,
  so this costs a call only after an election.
- The manifest (format 2) holds the newest stamp. A node checks it before it joins, and stops if the log lacks it.
- The landmark is renewed each second, not only when the voters change. That covers writes that are still only in intake chunks, which were dropped as
  orphans, and a member's own log, which the new leader overwrote.

The node stops and leaves its folder as it is. I chose that over moving the data aside and joining: the node cannot tell a loss that an operator accepted
from one that nobody has noticed, and in the second case its stop is the only warning.

## Tests

`tests/ingest/history_test.cpp`, and `test_node_that_returns_after_trust_disks_never_joins_with_its_lost_history`.

## Cost

One small file is replaced each second on each node while the log moves. Each node reads the log once or twice after an election, and deliveries of the
new leader's epochs wait for that. After `trust-disks`, a node that knew of any lost epoch needs an operator, where a restart used to let it in.

A manifest of format 1 has no stamp. Until its first save, only the epoch numbers and the landmark guard it.
