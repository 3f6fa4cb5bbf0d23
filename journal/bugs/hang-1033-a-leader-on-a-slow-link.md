# hang-1033: A leader on a slow link kept its post

Found by an independent tester (a model), who narrowed the leader's link to 256 kbit/s in a cluster of five. Writes and gets through the other nodes then waited for seconds, up to 20, for as long as it lasted.
A leader that was cut off altogether cost one second.

**Cause.** Heartbeats still arrived, so nobody stood for election, and a leader judged itself only by its timers.

**Fix.** It also judges its round trips and its disk, against its followers': [a slow leader resigns](../slow-leaders.md).

**Tests.** `Log.ALeaderOnASlowLinkOrDiskHandsOverOnce`, and the two after it.
