# One clock that jumped made retention delete early

What was left of [an earlier bug](bug-one-wrong-clock-of-two-expires-everything.md), which an independent tester (a model) found.

**Cause.** A cluster of one believed its clock. So did several nodes on one machine, whose majority is that clock again.

**Fix.** The log records the time at which a rule was set, as it does that of each expiry. Where all nodes have one host, the leader reckons on from there by its steady clock, and believes the time of day only if that is at most a step and a minute
ahead. Otherwise it expires by its reckoning, and warns. Setting the rule again takes the clock's word.

**Not taken.** Catching up at twice the speed needs no operator, but under a clock that stays wrong it still deletes early. Pausing the rule would let the disk fill.

**Test.** The last of `test_late_changes.py`.

**Cost.** Nothing tells a jump from a time switched off, so after a long stop such a cluster keeps records that much longer, until the rule is set again. A jump within the margin, which is at most 61 minutes by default, is still believed.
