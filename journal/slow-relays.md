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
| the leader's link has 150 ms of delay | 35 / 3.7 | 1.3 / 1.6 |
| the passing follower's | 42 / 4.2 | 0.35 / 0.20 |
| a relay's | 0.99 / 0.33 | 0.64 / 0.36 |
| a plain node's | 3.6 / 1.3 | **2.1** / 1.3 |
| the leader has an eighth of its speed | | 1.0 / 1.1 |
| its disk takes 1 to 2 s | | 0.33 / 0.26 |
| a relay has an eighth of its speed | 2.1 / 0.35 | 0.21 / 0.37 |
| both relays of a cell have | 2.1 / 1.9 | 1.9 / 1.4 |
| no fault: the median write, in ms | 43 | 36 |

One seed says little about the longest wait: builds that differed in other things gave 0.66 to 1.9 s for both relays, and 1.4 to 2.1 s for the plain node. **The plain node misses the target of 2 s.**
Nothing passes it over, and it doubles the median write. That was [vouching](vouching-at-any-size.md): without it the longest write takes 1.0 s, and the median is unchanged.

Each change by itself, with both relays at an eighth, on a build with a switch for each. Its "none" waits for the credit of every chunk, which 0.5 did not. Times are in ms.

| | write p50 / p99 / longest | job p50 / longest |
|---|--:|--:|
| none | 551 / 1,846 / 2,318 | 148 / 1,347 |
| commits skip the relays | 47 / 1,624 / 1,814 | 86 / 1,827 |
| relays are replaced | 58 / 1,479 / 1,736 | 84 / 1,255 |
| credit only when scarce | 72 / 1,581 / 1,879 | 91 / 1,432 |
| all three | 40 / 475 / 655 | 68 / 1,165 |

On 500 nodes with 250 batches a second, 0.5's code against this, once connections are warm:

| | write p50 / p99, ms | the leader is killed: longest write / job | its link is slow | the passing follower's core |
|---|--:|--:|--:|--:|
| before | 46 / 67 | 1.8 / 1.6 s | | 65% |
| after | 35 / 53 | 1.4 / 1.5 s | 1.8 / 1.8 s | 68%, and a connection for each node that writes |

Nothing was run with slow nodes on more than 500.

## What failed

- **Every command straight to the follower.** When 1,000 nodes staged a load at once, all dialled it: its queue was 4 s, callers went on to the other members, there were two elections, and the load took 22 s.
  Warm connections had hidden that in the prototype. A node now sends through its relay until it has connected, at a random time within 30 ms for each node, and its second choice is the relay. The load takes 7.2 s.
- **The median lag as the yardstick** replaced relays when every link was slow. While epochs are rare, the median is nothing as soon as half of the relays have the last one. Letting it fall slowly passed one run of the test and failed the next. The median of each relay's recent
  worst lag still replaced 11 in five minutes. None is replaced now that four of the leader's own round trips to its followers are allowed as well.
- **A new relay began at its own epoch.** Slow relays had left their nodes up to a hundred epochs apart, so six found nothing there and fetched from every holder themselves, which took them 5 s. It now goes back for them.
  That gained less than I expected: the longest job went from 2.6 to 2.2 s at a quarter of the relays' speed, and from 2.1 to 1.2 s at an eighth.
- **Credit cut writes to a third before the relays were replaced,** and reopened by steps. Lateness now does not narrow the window for 5 s after a replacement. That took the longest write only from 2.6 to 2.3 s.
  Ignoring the cell for that time was not built: if it is slow as a whole, it would then have to work off all of that backlog.
- **A node that was passed over got clients and vouching,** as it was no longer a relay. It stays spared: the p99 of writes with its link slow went from 0.89 to 0.11 s.

## A whole cell that is slow

The reviewer's prototype failed there: the cell's nodes became suspects, and a request had no answer for 60 s. It had no credit at all. With the backstop, a cell at a quarter of its speed slows writers, none of its nodes
becomes a suspect, and jobs wait up to 4.7 s.

**At an eighth of its speed the same failure shows, and it is not the write path's.** Within 5 s no write commits, and no relay has yet been replaced, but the cell's queues go on growing to 3 s. In each half second
its 29 nodes then send 1,300 messages for shares of jobs, 900 asking after orders, 900 for pings, and 50 for deliveries. Pings time out, so every holder counts as silent, and `jobs/gather.cpp` asks another for each silent or stuck one.
Unlike those for slow holders, these hedges have no budget, and ten more jobs arrive each second. The simulator's one queue, in which a ping overtakes nothing, makes it worse than machines would.
With batches of 4 kB, 10 s of that made writes and jobs wait up to 27 s, and 24 s with this entry's changes switched off. Both recovered, and every answer was exact.

**Blaming the jobs' hedges was a wrong guess.** `simulate_scale 80 writes slow-cell --direct-nodes 2 --batches 100 --patience 2` shows the stall in a minute. Each row is one seed, after writes had stopped vouching.

| | longest write, s | longest job |
|---|--:|--:|
| as it is | 11.7 | 11.2 |
| a head hedges nothing until half of its holders have answered, for at most 5 s / without a limit | 16.6 / 16.2 | 15.3 / 15.4 |
| a driver waits 2, 6, 14 s before each further head | 14.0 | 12.7 |
| both | 14.0 | 14.2 |
| **no writes** | | **1.4** |
| **no jobs** | **9.0** | |

So writes alone do it, and none of those changes was kept. The slow relays get more offers and pulls than they can take. Pings to them go unanswered, so nodes pull from a second and a third, which have no offers and fetch from every holder.
Heartbeats wait in the same queues, the nodes become suspects, and writes are refused for lack of a majority. That order is read from the counts of messages, not traced.
Credit comes too late, as its window opens at 24 MiB and is in bytes, while these relays are short of messages. [A later entry](slow-cells.md) has the cause, and most of a cure.

## The rules as of 0.6

A heartbeat carries the epoch through which the node's replicas are synced, the epochs whose chunks it has, and the sizes of its replicas. A node with many
replicas sends only the changes that the leader lacks. Its relay sends the leader all new reports in one message, and hands back the
**suspects**: nodes that no relay has heard for five heartbeats. Suspects steer routing and make requests wait; they decide nothing about correctness.

The leader's `LagWatch` **passes over** a relay that lacks an epoch for 0.3 s more than twice what is usual among relays, or longer on a slow network, and says so with the suspects. The cell's next node takes its place.
It does the same for a dedicated follower that is slow to answer it, which others then neither call nor read from. That lasts ten minutes, and happens to at most two nodes of a cell in 30 s.

`PeerHealth` is each node's own, quicker knowledge, which writes and jobs share.

| a peer is | when | so |
|---|---|---|
| late | a call has waited a **tick** (50 ms), and a ping another | a call that either relay can answer goes to the other as well |
| shunned | another answered first, or it failed or lagged | others are preferred for 3 s |
| silent | a ping has gone unanswered for 0.4 s, or longer if it was slow before | calls to it are given up until it answers one |

So a peer that only waits for the log is not left, and a slow log causes no extra calls. When both relays are silent, the next node in line acts as one.

If two peers in a row are slow to answer pings, the cause is this node or its whole cell, and asking others would only add to the load. All those waits then grow by twice that **usual trip**, and jobs move no shares for six times as long.
While it is over a tick, the node gives its chunks to the next cell, and reads the log past its relays.

A starting node first asks a seed for a sponsor. Each seed lets the first few of a crowd call the log themselves, and gives each later one an earlier one.
A sponsor's address hashes lower than its guest's, so nobody waits in a circle.

Credit is a backstop for a cell that cannot keep up; an ordinary write asks for none. Relays tell the leader how far their nodes have pulled, and a cell counts as far as most of its
live nodes are. The leader's `CreditBank` compares the bytes that some cell lacks with a window. Once they fill three quarters of it, credit is **scarce**,
which writers hear with their next commit. Chunks then need credit, as those of over 2 MiB always do, and it is given while the window has room:

| the slowest cell has | the window is |
|---|---|
| kept up for 2 s, or a node was passed over in the last 5 s | twice what it delivers in about a third of a second, and at least 24 MiB or 160 KiB a node |
| lately been more than that time behind | about what it delivers in that time |
| not moved for 2 s, or longer with a large backlog | set by the other cells, since fewer writes would not help it |

A table can also outrun the holders of one range, if its keys only rise or it was not presplit. A range is as far as most of its live holders are. Once those fall behind
on the table, it is **paced**: each of its writes first needs credit from a window of the table's own, which follows the same rules. So only its own writers wait, and jobs on those nodes
wait about a second. Pacing ends a while after the last such backlog.

That time grows with the cells, and with the longest usual trip that a relay reports. Small writes pass large ones, and may overfill the window a little.
A write that gets no credit by its deadline is refused, and has stored nothing. If the leader cannot be asked, writes go without credit.

The leader's `ChunkKeeper` asks a holder to make sure of the copies that its heartbeats do not vouch for, which
fills in third copies and those lost in a restart. Holders take turns. It gives the chunks of a silent, failing or draining node to another,
adds a holder where the cluster has grown, and moves a copy where two share a domain and need not. Staged parts of loads are kept in the same way.

`CopyCounter` answers `status` and `can-stop`. A replica's newest writes are only in memory, so a range is short of copies if its replicas are, or any
chunk or staged part within its keys. All are while the log needs a member that is still recovering, or has its majority in one of three domains.
Only nodes that are heard from after the question count. Up to 32 nodes are asked at once; a larger cluster's answer waits for
heartbeats, which takes about a second.
