# hang-1034: Cutting some of the leader's connections stalled writes for 6 s

Found by an independent tester (a model), who dropped the packets of the connections that the leader had dialled. It showed in 2 of 7 tries.

**Cause.** Two nodes share one connection, which either may have dialled. If the leader had dialled most of its followers, it lost its quorum, and an election cost a second.
Otherwise it kept its post, and the nodes that it had dialled could not reach it, though a new connection would have worked. They stayed on the dead one until the kernel gave it up after 8 s.
The 6 s are TCP's: it sends again after 0.2, 0.6, 1.4, 3.0 and 6.2 s, so any cut of 3 to 6 s lasted 6.2. With a cut of 4 s on five nodes, the nodes that stalled for 6.2 to 6.7 s were exactly those that
the leader had dialled, in 5 of 7 tries. In the other two it had dialled three of the four.

**Fix.** When TCP has twice sent again without an acknowledgement, the node dials a second connection. Once that is open, the first is closed, and its calls fail and are made again. A dial that fails changes nothing,
and a paused peer's kernel still acknowledges. A connection that has just carried large messages is not closed early, since a full link loses packets on any connection.

With the same cut, the longest write in seven tries was then 1.1 s.

**Test.** `tests/history/test_cut_connections.py`. Its first form cut one way only, and passed without the fix: two nodes that dial each other at once each send on the other's connection.

**Cost.** One system call every 150 ms for each connection that is sending.
