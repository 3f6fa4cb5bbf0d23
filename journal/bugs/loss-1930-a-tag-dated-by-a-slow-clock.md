# loss-1930: A tag ended early beside a slow clock

**Found by** an independent tester (a model). 0.5 has it too.

**How it showed.** One machine of three was two days slow, and another was restarting. A tag for a day was gone 10 s later, with the deleted records that it kept.

**Cause.** Its end was reckoned from the earlier clock in doubt. That is the safe side for asking whether a time has come, and the unsafe one for setting it. Once two right clocks answered, the leader believed their time.

| way | |
|---|---|
| date it by the latest clock, or the client's | fails if they are all slow, as on machines that boot without a time server. One fast clock would keep a tag for years |
| **count only the time for which nodes have run** | chosen. One machine did so already, and no command of the log changes |

**Cost.** A tag ends later by the time for which the whole cluster was off, and by up to a minute for each change to a leader that has restarted. The log gets an entry a minute for each tag with an end.
0.6 noted no age on several machines, so its tags begin their `keep` again at the upgrade. `expires` is shown as it was dated.

**Test.** `test_a_tag_that_slow_clocks_have_dated_outlasts_their_correction` in `test_late_changes.py`.
