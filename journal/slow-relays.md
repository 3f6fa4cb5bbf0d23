# Commits skip the relays, slow relays are replaced, and credit is a backstop

**Problem.** A relay carried its cell's commits and credit, and kept its place however slow it was. An independent reviewer (a model) slowed both relays of one cell, and writers of all cells fell 6 s behind on 48 processes,
and 10 s in the simulator. With more than nine cells, all commits also pass through one follower. I found that far worse: with 150 ms of delay on its link, writes waited 42 s.
`PeerHealth` allows a peer twice its last ping before it counts as late, so one that is steadily slow is never left. A slow leader that resigned became that very follower.

## Options

| question | options | chosen, and why |
|---|---|---|
| where a commit goes | through a relay; **once connected, to the passing follower, or with few cells to the leader** | relays joined hardly any: among 128 nodes each had 25 commits a second, and joins those within 8 ms. Reads still go through them |
| who leaves a slow node | each caller, by its pings; **the leader, for all** | with writes spread over thousands of nodes, nearly every write would be the one that finds out |
| what is slow | a fixed lag; **an outlier among its kind, on two looks** | under load all lag, and new relays would only have lost their caches |
| when it gets its place back | when it is quick again; **after ten minutes** | without the role it looks quick. Each return costs a second |
| how writers hear that credit is scarce | with the suspects, in up to a second; **with the answer to their last commit** | a second of a tenfold burst is ten of backlog. The answer reaches just those who write, at once |

This deletes the chunk that went ahead on trust, and the list of paced tables in both of credit's replies. An ordinary write sends no message for credit.

## Figures

`simulate_scale 128 writes PHASE --direct-nodes 3 --batches 200 --batch-bytes 100000 --patience 2`, one seed. Each cell is the longest write from when it was due, and the longest job, in seconds.
"Before" already has the [leader that resigns](slow-leaders.md).

| for 10 s | before | after |
|---|--:|--:|
| the leader's link has 150 ms of delay | 35 / 3.7 | 1.5 / 1.9 |
| the passing follower's | 42 / 4.2 | 0.54 / 0.24 |
| a relay's | 0.99 / 0.33 | 0.24 / 0.34 |
| a plain node's | 3.6 / 1.3 | 1.4 / 0.99 |
| both relays of a cell have an eighth of their speed | 2.1 / 1.9 | 0.66 / 1.2 |
| no fault: the median write, in ms | 43 | 36 |

## What failed

- **Every command straight to the follower.** When 1,000 nodes staged a load at once, all dialled it: its queue was 4 s, callers went on to the other members, there were two elections, and the load took 22 s.
  Warm connections had hidden that in the prototype. A node now sends through its relay until it has connected, at a random time within 30 ms for each node, and its second choice is the relay. The load takes 7.2 s.
- **The median lag as the yardstick** replaced relays when every link was slow. While epochs are rare, the median is nothing as soon as half of the relays have the last one. Letting it fall slowly passed one run of the test and failed the next. The median of each relay's recent
  worst lag still replaced 11 in five minutes. None is replaced now that four of the leader's own round trips to its followers are allowed as well.
- **A new relay began at its own epoch.** Slow relays had left their nodes up to a hundred epochs apart, so six found nothing there and fetched from every holder themselves, which took them 5 s. It now goes back for them.
  That gained less than I expected: the longest job went from 2.6 to 2.2 s at a quarter of the relays' speed, and from 2.1 to 1.2 s at an eighth.
- **Credit cut writes to a third before the relays were replaced,** and reopened by steps. Lateness now does not narrow the window for 5 s after a replacement. That took the longest write only from 2.6 to 2.3 s.
  Ignoring the cell for that time was not built: if it is slow as a whole, it would then have to work off all of that backlog.
- **A node that was passed over got clients and vouching,** as it was no longer a relay. It stays spared: the longest write with its link slow went from 1.2 to 0.24 s.

## A whole cell that is slow

The reviewer's prototype failed there: the cell's nodes became suspects, and a request had no answer for 60 s. It had no credit at all. With the backstop, a cell at a quarter of its speed slows writers, none of its nodes
becomes a suspect, and jobs wait up to 4.7 s.

**At an eighth of its speed the same failure shows, and it is not the write path's.** Within 5 s no write commits, and no relay has yet been replaced, but the cell's queues go on growing to 3 s. In each half second
its 29 nodes then send 1,300 messages for shares of jobs, 900 asking after orders, 900 for pings, and 50 for deliveries. Pings time out, so every holder counts as silent, and `jobs/gather.cpp` asks another for each silent or stuck one.
Unlike those for slow holders, these hedges have no budget, and ten more jobs arrive each second. The simulator's one queue, in which a ping overtakes nothing, makes it worse than machines would.
That run did not end in the five minutes of processor-starved time that I gave it, so I do not know whether it recovers. The cure to try is one budget for all of a cell's hedges. It is not built.
