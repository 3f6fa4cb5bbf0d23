# hang-1782: Gets wait while a former leader is on a slow link

**Open.** Found by an independent tester (a model), in [the last check of 0.6](../last-check-of-0-6.md).

**How it shows.** Five nodes have default settings and take 30 small writes a second. The leader's link is cut to 256 kbit/s each way for 40 s, and it [resigns](../slow-leaders.md) within seconds.
Gets through the four sound nodes have a median of 10 to 30 ms, but some take over a second until the link is mended. None fails.

| the slow node | runs | gets of a small table over 1 s, of about 90 after the first 5 s | worst |
|---|--:|---|--:|
| led the log | 5 | over 5, 2, 3, 5, 7 | 2.4 s |
| was a follower | 2 | 0, 0 | 0.1 s |

**Cause.** Not traced. Most of those waits are 1.31 to 1.34 s, which looks like a timer and not like the link. In the one run that looked, the former leader held both tables' ranges and the follower only one.
So the difference may lie in which holder is asked first, and not in having led.

**Test.** None. It shows only as a time, in a few gets at random, so no test of it could be strict until the cause is known.
