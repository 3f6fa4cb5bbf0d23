# In a cluster of two, one wrong clock made retention delete everything

Found by an independent tester (a model), who started one node with its clock a year ahead. Every record went within seconds.

**Cause.** The time of day came from a majority of the log's members, and a cluster of two has one. An expiry that lay ahead also stopped the rule until that time came.

**Fix.** Other nodes are asked too, up to three clocks in all, and both of two must agree. An expiry far ahead no longer holds the next one back.
For a cluster that has no second clock, see [loss-15](loss-15-one-clock-that-jumps.md).

**Test.** `Retention.OneWrongClockOfTwoExpiresNothing`. **Cost.** None that shows: a cluster of two needs both nodes anyway.
