# A hidden member, or a clock that gains in steps, expired fresh records

What was left of [loss-15](loss-15-one-clock-that-jumps.md) and of [a rule set by one clock](bug-a-rule-was-set-by-one-clock.md). An independent tester (a model) showed both forms.

| how it showed | cause |
|---|---|
| Two members ran on a machine 100 days ahead. The third had the right time and answered, but hid its boot id. A rule of 90 days deleted 1,000 fresh records | with no second *known* machine, the majority's time was taken |
| A clock gained an hour a second, while a second machine answered with the right time. A rule of three days deleted everything in 76 s | a jump of up to a step and a minute was believed, to cover a restart, and each became the base for the next |

## Options

| option | verdict |
|---|---|
| cap the majority's time at the second machine's plus a minute, and take the earliest answer among hidden members | passes both scripts. With one machine, or the second one silent, the steps still add up |
| believe the small jump once for each start | a clock that gains while a node is in a restart loop still adds up, through the time that the log records |
| **believe no jump on one clock at all** | chosen. It deletes the tolerance and a state of `AgreedTime` |

Now there are two cases. If two machines answer, their time is the time. Otherwise it is the last time known, plus what has passed on the steady clock, and never more than the clocks say.
Among members that hide their machine, the earliest answer counts, and a rule is set only once every host has answered.

The tolerance had kept restarts from making a rule late. Two things keep that cost small without it. Every node follows the recorded time, so a change of leader loses nothing. And with one clock the
leader notes the time once a minute, where it used to record it only with each expiry, up to an hour apart.

**What no rule can tell.** A cluster on one machine whose clock is wrong when the rule is set. The docs say to check it.

**Tests.** `RetentionByMachines.AClockThatGainsInSmallStepsExpiresNothingEarly` (one, two and three machines, with restarts), and `test_nor_by_a_wrong_clock_where_containers_hide_their_machine`.

**Cost.** On one machine, each full stop delays expiry by its length and up to a minute, until the rule is set again; stops of under an hour used to be free. There is one more log entry a minute for each rule there.
With two machines, a slow clock on either delays expiry while it answers.
