# Changing many ranges at once

**Problem.** Every split, merge and move was a command, and the cluster allowed itself 20,000 ÷ nodes of them a second: 2.5 at 8,000 nodes. A look of the balancer began at most 256 actions, and two for each receiving node.
By arithmetic, doubling to 8,000 nodes took 67 hours, where the disks need under one.

| limit | now |
|---|---|
| one change in a command | `ChangeRanges` has up to 1,024. The limit on commands stays, since that is what wakes every node. The executor sends whatever has gathered while it waited |
| 256 actions | as many as the nodes have room for, up to 32,768 |
| two copies for a node in each look | two at once, and behind them a queue of twice what it made since the last look. So it doubles with each look until the disks set the pace, and needs no guess at their speed |

The command makes a separate change to the layout for each range, in one epoch. One large change would have been shorter, but three readers take the ranges of a change to belong together: which ranges a chunk touches,
whose account a change is charged to, and the cells' keys. A refused change does not refuse the others; the executor sees from the range's version whether its own was made.

## Figures

`simulate_scale 200 load double --domains 3 --ranges-per-node 50 --range-bytes 16384 --keep-ranges --seconds 60 --slowness 0.1 --jobs 1 --batches 5`, one seed. About 15,000 copies have to move.

| copies on the new nodes after | 18 s | 33 s | 48 s | 63 s | longest write, job |
|---|--:|--:|--:|--:|--:|
| before | 577 | 1,153 | 1,601 | 1,953 | 27, 49 ms |
| now | 5,264 | 12,672 | 14,948 | 14,948 | 25, 28 ms |

That is 31 copies a second against up to 490. The ranges are tiny, so this shows that the log and the looks are out of the way, and not what disks do. It was not run at 8,000 nodes.

While jobs run, moves for balance are still few at a time, unless they go to a nearly empty node. That is for the jobs' sake, and was left alone.
