# hang-1480: Clients return to a slow node every five seconds

Found by an independent tester (a model).

**How it showed.** Five nodes had default settings, and a follower's link had 1 Mbit/s. Python clients that were given only the other four stalled for about 2 s in every 7, for as long as it lasted, in writes and gets of any table.
Bare HTTP to those four never waited a second. Nor did the clients when that node was cut off from its peers altogether.

**Cause.** A client learns all nodes, and forgave one after `SUSPICION`, 5 s, however often it had failed. It then tried it with a real request.
The attempt should take 0.6 s. Probably it takes longer because `Transport.exchange` gives that time to each step: connecting, the handshake, the greeting and the reply. That was read, not traced.

**Fix.** A node that uses up an attempt's time again once it is forgiven waits four times as long, up to 80 s. So a client loses 2 s in 82, and not in 7. A refused connection costs nothing, and stays at 5 s.
A cheap question in the background would not do, as a slow link answers that promptly. The attempt's length is as it was, and the tester's scene was not run again.

**Test.** `test_a_node_that_keeps_wasting_time_is_forgiven_ever_later` in `tests/python/test_failover.py`.
