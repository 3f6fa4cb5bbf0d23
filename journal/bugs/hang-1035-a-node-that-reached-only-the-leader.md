# hang-1035: A node that reached only the leader got more ranges

Found by an independent tester (a model).

**How it showed.** It stayed `up`, and the ranges that it was given stayed short of copies.

**Cause.** A node was judged by its heartbeats alone. It could not fetch the chunks that other nodes held, and once its ranges had gone it was the emptiest node.

**Fix.** A node that lacks a copy, or finds a peer silent, pings up to seven peers (`cluster/members/reach.h`). If most stay silent for `rehome_after`, it says so, and is [left behind](../leaving-behind.md) until they answer.
It gets no range and, where another will do, no intake chunk. What it has moves away.

**Not taken.** The node could stop its heartbeats, and so count as down. But one broken link in a cluster of three would then take two nodes out.

**Test.** `ANodeThatReachesOnlyTheLeaderGetsNoMoreRanges` in `tests/balance/minority_test.cpp`. At first it wrote through the leader, which then had every chunk. With another writer it showed that chunks were given to the node too.
