# hang-1480: Clients return to a slow node every five seconds

Found by an independent tester (a model).

**How it showed.** Five nodes had default settings, and a follower's link had 1 Mbit/s. Python clients that were given only the other four stalled for about 2 s in every 7, for as long as it lasted, in writes and gets of any table.
Bare HTTP to those four never waited a second. Nor did the clients when that node was cut off from its peers altogether.

**Cause.** A client learns all nodes, and forgives one after `SUSPICION`, 5 s, however often it has failed. It then tries it with a real request.
The attempt should take 0.6 s. Probably it takes longer because `Transport.exchange` gives that time to each step: connecting, the handshake, the greeting and the reply. That was read, not traced.

**Fix.** Open, and none was tried.

**Test.** None yet.
