# hang-343: Jobs of a burst that fits their timeout are refused

**Found by.** A developer (a model), when changes to the store gave the simulator other dice.

**How it showed.** `Sharing.ABurstThatFitsItsTimeoutIsNotRefused` failed on 3 of 12 seeds. A job with 69 ahead of it, about 35 s of work, was told that they need at least 49.5 s.

**Causes.** The forecast goes by the jobs that have finished.

- Early in a burst, much of the time goes into jobs that have only begun.
- Jobs that waited little on a node are taken to have passed its queue by. In a burst that drops the earlier half of the evidence, and all jobs that waited on another node.
- Of the 4 to 16 that remained, one standard deviation was allowed for chance. But each job is judged four times a second, so some lull was likely to exceed that.

**Fix.** Growth in the work that unfinished jobs have had counts toward the pace. That left 4 of 32 seeds failing. Now a queue that hardly any job still joins
is also judged by all the older jobs that have left it, with three standard deviations. A queue that new jobs keep full is judged as before.

| tried | bursts on 3 nodes that fail | useful time at twice the capacity (9 nodes, 10 s, 8 seeds) |
|---|--:|--:|
| before | 4 of 32 | 0.81 to 0.89 |
| a job's age in place of its stay | 2 of 32 | 0.71 to 0.80 |
| that, for heavy jobs only | 2 of 32 | 0.81 to 0.88 |
| also count jobs that are older than all that wait | 1 of 48 | 0.72 to 0.81 |
| two standard deviations for every queue | not run | 0.70 to 0.81 |
| three, for a draining queue only | 0 of 64, but 1 of 8 on 9 nodes | 0.81 to 0.89 |
| **and it counts all older jobs** | 0 of 64, and 0 of 16 on 9 nodes | 0.81 to 0.89 |

**Test.** That one, and `Sharing.NoBurstThatFitsItsTimeoutIsRefused`, which failed before.

**Cost.** Jobs of a burst that does not fit are refused later, and some time out instead.
