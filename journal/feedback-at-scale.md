# What fed on itself in large clusters

**Problem.** In the simulator, writes on 2,000 nodes waited 6 s, and [8,000 never all joined](two-hundred-machines.md#8000-simulated-nodes-do-not-start). On 498 machines the balancer copied 15% of a table that had just been loaded evenly.
Meanwhile the leader sent 6 to 12 MB of feed a second, and in 16% of rounds some holder lagged and refused.

## Writes: it was not the leader

I had expected some of the leader's work to grow faster than the nodes. These are from `simulate_scale N load rest both both --batches 250 --patience 2 --by-method`, with one seed:

| nodes | 500 | 1,000 | 2,000 |
|---|--:|--:|--:|
| the leader's messages a second at rest | 348 | 485 | 754 |
| under load | 1,502 | 1,469 | 1,297 |
| a relay's peers under load | 60 | 567 | 576 |

At 1,000 nodes, relays took 11,000 offers of the 64,000 that they should have. A node shuns its relay when a reader has waited, and it then gave its chunks to other holders. Nobody offers such a chunk, so
**every** relay fetched it, often over a new connection. That made them all late, and more were shunned. It began while connections were first made, and did not end.

A chunk now goes to a relay unless that is silent. Only two of its three holders need to sync, so a slow one costs the write nothing. In the second 4 s, as p50 / p99 in milliseconds:

| nodes | writes before | now | jobs before | now |
|--:|--:|--:|--:|--:|
| 1,000 | 178 / 695 | 50 / 106 | 555 / 873 | 198 / 370 |
| 2,000 | 2,142 / 4,667 | 89 / 196 | 534 / 853 | 373 / 451 |

## A killed leader still stalls 2,000 nodes for 13 s

A relay or a follower answers many nodes' reads of the log with one of its own. But it does so only if what the caller last saw came from the present leader, since only the leader can say whether an older one's history survived (`pass_on` in `log/client.cpp`).
So after an election every node's first read goes all the way, and the node takes no delivery until it is answered.

To test that, I took the condition out and ran `simulate_scale 2000 load rest both kill-leader --batches 250 --patience 2 --by-method`, with one seed:

| | as it is | without the condition |
|---|--:|--:|
| longest wait of a write, in seconds | 13.2 | 1.5 |
| reads that the leader answered | 8,200 | 260 |
| calls passed to followers | 14,796 | 2,171 |
| longest queue of the leader, and of a follower, in milliseconds | 567, 814 | 45, 257 |

The second run met 1,956 such reads, about one for each node. So in the first each was answered about four times. I take it that they waited in those two queues until their callers gave up and sent them again, but did not trace one.

**It is not fixed.** Without the condition, a log that has lost history could go unnoticed. A sound form would have each relay keep the last stamp of the old leader that the new one has confirmed, and answer for any of that leader's up to it.
That changes the check for lost history, so it needs its own tests with rolled-back disks.

## Joining

The leader's work at rest is in proportion to the nodes: each relay asks it twice a second for the feed, and reports twice. With a tunnel's 0.32 ms for each message in and out, that is 23%, 31% and 49% of its core at the sizes above, and would be over all of it at 8,000.
Each seed also gets a connection from most starting nodes, and the leader's queue reached 0.4, 1.3 and 4.4 s.

Nodes come in such numbers only on large machines. With `--slowness 0.1`, 8,000 join in 10.1 s, of which starting them takes 8, and the leader is 53% busy. So nothing was changed. That run ended without a word while tables were made, probably at its limit of 45 GB.

One thing does grow with the square: a change that touches every range goes to every relay. While tables were made, the leader sent 0.8, 2.0 and 6.1 MB a second.

## The balancer took a load for growth

My first guess was the scattering of the hot account. In the planner's model with 493 nodes, that and all that follows from it copies 2.5 to 4.6%.

A range weighs its size and what it will soon be given. If it reported a load before the balancer's next look, it went from empty to full and seemed to be growing. A later one was first of unknown size, and did not.
So for some seconds the quicker cells weighed twice as much as the others. Now no rise across a load counts. On 160 simulated nodes with 1,440 copies, three seeds made 55, 212 and 14 copies before, and 8, 13 and 14 after.

## Few moves beside jobs

A new holder lacks all that was written while it copied. It reads that stretch of the feed from the leader, and fetches its slice of each chunk from some node. So each copy under way costs as much as following the whole log does, and by their bytes about 45 were.

| option | verdict |
|---|---|
| slower copies | reasoned about only. Each would have more to catch up, for the same cost a second |
| **fewer at once while jobs run** | built: two, or one for every 128 nodes. Repairs and moves to nearly empty nodes are not limited. A hot key is scattered later |
| catch up before the move commits | not built. The cell's relays do not have those keys until then |
| **a copy that is far behind refuses at once** | built. It used to hold its share up for 0.3 s first |

Neither was measured by itself.

## Tests

`AChunkIsOfferedEvenIfBothRelaysHaveBeenLate`, `ALoadThatSomeCellsReportFirstMovesNothing`, `BesideJobsFewRangesMoveAtOnceUnlessToEmptyNodesOrAsRepairs` and `AFreshCopyThatIsFarBehindRefusesAHurriedReaderAtOnce`.
