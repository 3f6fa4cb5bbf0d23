# The stall after an election, and the cells' keys

## The problem

On 2,000 simulated nodes, writes and jobs stood still for 13 s after the log's leader was killed. A node that meets a new leader first has it confirm the newest stamp that the node has seen.
A relay shared one read among its callers only if their stamps were of the present leader. So each node's read went to the leader alone, all through one follower, and callers gave up after a second and sent them again.
An independent reviewer (a model) traced that, and counted 17,155 such reads and 4,740 that were given up.

| option | verdict |
|---|---|
| skip the check after an election | it is what stops a node that has seen a lost history |
| have each answer list the log's reigns | exact at once, but every answer grows, for a need that comes once in an election |
| **remember what the leader has confirmed** | chosen. `log/confirmed_stamps.h` keeps, for an old and a new leader, the highest epoch of the old that the new has confirmed. No message changes |

It is sound because one leader writes one history: a log that has its epoch 100 has its 99. A stamp above the remembered one still goes to the leader, and a lost stamp is always above it.

**Tests.** `PassedReads` in `tests/log`. One counts the shared reads. The other loses the end of a leader's history, and asks about kept and lost stamps in turn.

The reviewer's prototype of the same rule gave these, in one simulated run each on 2,000 nodes:

| | before | after |
|---|--:|--:|
| reads passed on singly | 17,155 | 61 |
| longest job | 13.1 s | 1.5 s |
| longest write, from sending | 6.2 s | 1.2 s |

The same command on the finished code gave a longest job of 1.8 s, against 1.3 s in the phase before the fault. The longest write, from when it was due, took 6.4 s against 6.8 s: writers do not keep up at that size anyway.
That is one run, of a build that also has other changes to relays and credit, so only the table shows what this rule gains alone.

## The cells' keys

A relay forgot the keys of all cells whenever any node's entry changed, as at a restart or for maintenance. The same reviewer measured 383 to 416 ms of every relay's event loop for each, at 90,012 ranges, and nothing measurable without that condition.
A node never changes its cell and joins with no range, so the condition is dropped. I did not time it again. `KeysOfCells` checks that the keys are kept, and that they equal fresh ones.
