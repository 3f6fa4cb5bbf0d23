# Two relays a cell, and credit in place of a throttle

**Problem.** On 128 one-core machines a paused relay added 2 s to jobs, and a tenfold burst of writes made them wait 34 s. Nine roles and five
mechanisms (monitor, relay, gate, pool, funnel; throttle, window, two lag watches, relief) had each been added for one incident. Each fall-back cost more than what it replaced.

## First, a simulator that shows it

It had charged for messages only, so its nodes were idle. With uneven machines, pieces that share the core, 40 jobs in flight and writers that catch up, the unchanged
store gave 72 jobs a second (machines: 43 to 57), jobs of 7.1 s in a tenfold burst (34 s) and 1.9 s when the leader died (2.0). It still lacks compaction, and it did not show the paused relay's 2 s.

## Options

| question | options | chosen, and why |
|---|---|---|
| one relay is on every job's path | the leader replaces it (as before: 2 s); each node fetches for itself (it overloaded the log at 1,000 nodes); **two, both following** | the second costs a node in each cell and doubles the offers, but needs no decision by anybody |
| when to ask the other | a timeout; always both; **when a ping is late, or a reader is** | a timeout doubles the load just when the log is slow. A reader's wait also catches a relay that answers but lags |
| who packs a write | the gate (a hop, and one busy core for a cell); **the node that got it** | one path at every size |
| who makes offers | the intake node (62 messages a chunk at 1,000 nodes, ahead of the acknowledgement); **a relay, as one of the three holders** | the chunk goes there anyway, and relays join their offers |
| small clusters | relays; **none up to nine nodes** | nothing to save there, and no node to wait for |
| admission | a share for each node (1,000 batches at once is 4 s); stop and go (all enter together); holding commits at the leader (refusals would be `OutcomeUnknown`, and other commands would queue behind them); **credit before storing** | only the last was built. A refused write has stored nothing |

My first design retired a grant when the cells passed the epoch at which it was given. That is before its chunk commits, so the window would have leaked. The bank counts committed bytes.

## On 128 machines

One run of each build on the same machines and table, which grew by a fifth over them. Other work went into the builds too. Full writes, 40 in flight, no `account_rank`.

| build | jobs/s | job p99, s | write p50 / p99, ms | a paused relay adds, s | worst job p99 in or after a burst, s |
|---|--:|--:|--:|--:|--:|
| before (`b46aeed`) | 43 to 53 | 3.1 to 4.0 | 41 / 157 at best, and stalls of 12 s | 2.0 | 33.5 |
| two relays and credit (`78e9f0d`) | 55 to 57 | 1.6 to 2.0 | 39 / 153 | 0.1 | 2.7 |
| one chunk ahead of its credit, a window of 0.35 s, commits first in the event loop | 50 | 2.4 | 31 / 141 | | |
| the event loop at nice -10 (`5fd7ed5`) | 39 to 55 | 1.5 to 7.5 | 27 / 73 | 0.9 | 2.1 |

Worst waits vary by 0.5 s without any fault, so 0.1 and 0.9 are the same result. The burst lasted 6 s in the first two rows and 4 s in the last.

- **The window first bound in steady work**, 412 times in 20 s, since any lag over its span narrowed it. Now the window must be full too, or the lag twice as long.
- **Where a write's tail is.** At peak, p50 / p99 inside the node: packing and credit 1 / 59 ms, two synced copies 7 / 40, the commit 10 / 48, and 13 more at the median outside. No step stands out: each waits for a full core.
- **Niceness.** Changed within one run (20 s each of 0, -10, 0): write p99 200, 108, 137 ms, and job p99 3.5, 1.7, 2.5 s. It needs a privilege, so it is only asked for.
- **The 7.5 s** came while most nodes rewrote their ranges at once, the table having grown by 12%. Nodes took a quarter of their cores for 12 s, above their workers. The budget of 64 MB/s is no limit on one core. A default that follows the cores was not tried.
- The rate is no longer the write path's to give: without writes it is 62 to 68, with nodes 85 to 90% busy, half of it in job code, and 30 kB sent by each for each job.

In the simulator the steady write p99 got worse, 52 to about 170 ms, where machines got better. Its one queue lets nothing overtake, which may be why; I did not trace it.

## Copies

Ranges of 33 MB stored, 32 simulated nodes, a domain of four killed just after a load; longest job and write:

| | job, s | write, s |
|---|--:|--:|
| before | 1.0 | 0.4 |
| two relays, unpaced | 1.1 | 2.4 |
| ranges paced | 4.8 | 1.3 |
| a load's parts paced and in pieces too | 1.3 | 0.2 |

Pacing ranges alone looked like a loss. The cause was a second kind of copy: whole parts of the load, given to new holders in one message each.

A back-off with jitter between pings made two simulated jobs hang. Rounds look for silence every 50 ms, and a peer was now silent for less, so a message lost in a short cut was never sent again.

## The leader

`leader_bench`, 2,000 nodes and 400,000 ranges, one run: a round of heartbeats is 0.5 MB in place of 29, and takes 7 ms. Planning a trim takes 2 ms. A balancer's plan takes 1.6 to 2.0 s,
which on the log's thread would have cost an election each time; it now has its own thread and copy of the layout, and the log's thread spends 16 ms on it. Planning cell by cell would repair
sooner, but moves between cells need the whole. Saving the log's state and `status` still walk every range.

## A hot key

Dealing its ranges out when a table is first cut would need no copy, but that rule runs in the log's state machine, so old logs would replay differently. The balancer scatters them instead.
In a test, eight such ranges end on at least 22 nodes in all four cells. What that gains a job was not measured.

## Not solved: larger machines

16 machines of 8 cores did 26 jobs a second under full writes, where 128 of one core did 39 to 55. No credit was withheld. One node's event loop was 94% busy, in a flat profile: allocation 10%,
comparing keys 10%, copying 6%, then the head's planning and catalog. Writes queue behind that. The next design is several loops for each node, or far fewer ranges on large machines.
