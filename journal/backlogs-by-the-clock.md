# Backlogs by the clock

## The problem

On [64 machines](sixty-four-machines.md) without `account_rank`, a round made about 78 orders, where few holders should make 34. Only 30% of the heads' plans chose few holders, and each job made 12 recalls.
Every order costs two messages and a reset of a worker.

My guess was the unit. A node gave its backlog as the processor time of its pieces, and others counted it down by the clock. With 300 users and writes, pieces get under half of a one-core node, and a sixth of the leader. So every queue
seemed short, seemed empty once the news was a moment old, and the leader's seemed shortest for its length.

## The question for separate machines

Do backlogs by the clock bring back few holders and end the recalls, and what should the planner's constants then be? It depends on what messages cost a core of its own, so processes on one machine cannot say. One cell of 32 is enough.

## Three runs, and two wrong guesses

Each had 32 fresh one-core machines, 40 million records, 300 users, 40 in flight, full writes and the fixed mix without `account_rank`. Nodes read the planner's constants from a file, and the variants took turns in phases of 15 s
(the commit "Try the planner's constants while a cluster runs"). Answers were not checked. Each run had other machines, so only figures within one compare.

**The first** gave 52, 43 and 47 jobs a second with backlogs as before, and 53, 47 and 42 by the clock. So that was not the cause. Four nodes were full while the rest idled for a quarter of the time.
The two relays are a cell's newest nodes, and the rule for holder sets left those over at the end of each round of sets. **So both relays shared two of their three sets**, one of them with a member of the log.
These nodes then passed shares round among themselves: each got 140 orders a second against the others' 65, and gave 44 to 105 pieces back.

**The second** had sets with at most one such node, and no recall unless another holder is well ahead. Nodes were 96% busy, but all variants gave 55 to 66. A log of each plan then showed the real cause:
**nearly every node's slowness stood at its limit of 100.** A share counts by its length, so slow ones weigh more than quick ones, and only ratios were corrected. After three minutes, and perhaps much sooner, all nodes seemed alike, and the most work for few holders had shrunk from 100 ms to 1.
The simulator's tests are too short and too even to drift.

**The third** pulls the cell's mean back at each comparison, and uses only ratios:

| | jobs a second | interactive p99, s |
|---|--:|--:|
| no few holders, as the drift had left it | 84.5, 67.5 | 0.95, 1.20 |
| few holders | 103.9, 93.7 | 0.72, 0.82 |
| the same again | 103.8, 96.7 | 0.82, 0.71 |
| **and a slow holder costs more** | **104.8, 99.3** | 0.93, 0.77 |
| that, with three times the preference for few holders | 99.6, 94.6 | 0.73, 1.05 |
| with ten times | 90.2, 91.3 | 1.20, 0.87 |
| three times, and later recalls | 99.5, 93.1 | 0.82, 0.71 |
| three times, without `overtaking` | 94.3, 88.7 | 0.84, 0.90 |
| three times, with `account_rank` in the mix | 80.8, 77.4 | 1.21, 0.88 |

The second row was meant to have backlogs in processor time, but that switch had dropped out of the build. So backlogs by the clock have **no measured gain**. They stay because the planner sets them against times by the clock.

## What else it took

- **The balancer stuck on the new sets**, with one node of 32 at 1.33 times the mean: light partners hid it in the sums of all its sets. The old sets had passed that test by luck, as far as I can tell.
  A move may now lose on the sum of squares if it relieves nodes that are over 1.15 times the mean, and no other move may burden those.
- **The last holder was often not recalled.** In the simulator, a node that becomes three times slower made a burst take up to 2.2 times as long, in 24 seeds. It was spared by news from just after the order, or because the round had under six holders.
  The last to answer now needs news from the last quarter of the wait. The worst seed takes 1.50 times. This came after the runs above.
- **A group whose holders are all busy goes to one of them.** At first each group chose by itself, so a long round went to 12 of 30 holders, past the limit for few. A planner's test that I had not run caught it. The runs above had that fault.

`tests/jobs/cell_load_test.cpp` has the drift and the backlog, and `Sets.NoneHasTwoOfTheRelaysAndTheLogsMembers` the sets.

**Left.** One node's core in the third run, at three times the preference: compiled loops 16%, other worker code 27, checksums 9, the kernel in workers 11, the node 18, the tunnel and the host 9. Resets are about 7 of that.

`test_two_replicas_cut_off_give_the_named_error_until_they_return` failed once on this build, at a load of about 100. I did not keep its message, and 34 more runs did not show it again. It is **not traced**.
