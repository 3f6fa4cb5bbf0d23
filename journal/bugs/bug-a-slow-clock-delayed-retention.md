# One clock that was behind delayed retention

Found by an independent tester (a model), by reading.

| how it showed | cause | fix |
|---|---|---|
| On one machine, a rule that was set through a node whose clock was a year behind expired everything a year late | the rule recorded that node's time, and the right time then looked like [a jump](loss-15-one-clock-that-jumps.md) | it records, and checks its column by, the time that most members have reached |
| A leader whose clock was a little behind skipped up to two expiries | it asked the others only when its own clock said that one was due | it asks every second |

**Tests.** `test_a_rule_that_is_set_through_a_node_whose_clock_is_behind_expires_on_time` and `Retention.ALeaderWhoseClockIsBehindDelaysNoExpiry`.

**Cost.** While any table has a rule, the leader makes up to five small calls a second. Where only two clocks answer, the earlier still counts: nothing says which is right.

Another tester (a model) found the same lag on one machine with a right clock. A rule on an empty table, or one that was paused, recorded no time, so after a restart all the time since looked like a jump.
The leader now commits the time that it believes in place of each such expiry. Test: `Retention.TimeWithoutAnExpiryIsNoJumpAfterARestart`.
