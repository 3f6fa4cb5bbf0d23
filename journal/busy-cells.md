# Fewer messages on a busy cell

## The problem

With 40 jobs in flight and no writes, job code had 44% of each one-core machine, and 16% was idle. I looked at 32 such machines, with `perf` and each thread's ticks.
Each figure below is one run of 15 s of the fixed mix without `account_rank`, on machines whose speeds differ by a factor of two.

| share of a busy core, before | % |
|---|--:|
| workers and drivers | 47 |
| the event loop | 15 |
| the tunnel, its interrupts, and the time that the host took for it | 26 |

That last row is about 0.25 ms for each packet, and a message is two packets, as its acknowledgement comes long before any answer. Bytes were under a tenth of it.
A node sent 4.1 messages for each job, and a job made 7 recalls. TLS was 2% and page faults less. So the thing to cut was messages.

## What was tried

| change | jobs/s | p99, s | idle, % | messages a job and node | recalls a job |
|---|--:|--:|--:|--:|--:|
| before | 95 | 0.84 | 11 | 4.1 | 7.4 |
| backlogs ride on every order and answer, and a short round goes to few holders | 98, 106 | 0.77, 0.88 | 11, 9 | 2.9, 2.7 | 5.1, 4.6 |
| and holder sets without clumps, relays that scan, and other work on the queue | 125 | 0.63 | 0 | 1.9 | 1.2 |
| the same, with more of that other work | 141 | 0.52 | 0 | 1.8 | 0.7 |
| the same, with three or ten times the preference for few holders | 143, 139 | 0.51, 0.54 | 1, 3 | 1.8, 1.8 | 1.5, 2.2 |

- **Few holders need fresh backlogs.** A head sees four jobs a second, so its own news is as old as the queues are long. One dispatcher for each cell would know
  them exactly, and could put several jobs in a message, but I reckoned it at over a core, and it would be on every job's path. So every message carries the whole
  table, 24 bytes a node. Reports are ordered by their own node's clock: with ages alone, one that went round in circles would grow younger by each transit.
- **I expected the second row to be the gain, and it was not.** A log of each plan showed nine nodes with 200 to 600 ms of backlog while thirteen idled. The sets of holders broke ties by
  the lowest number, so they formed clumps of neighbours, and work could not leave a clump that had the slow machines and both relays. A set now takes the node that is farthest from its members.
- **That change lost all three copies of some ranges**, on a test cluster that was restarted with it. `CreateTable` is replayed from the log through that same function, so nodes worked out other holders
  and dropped what they had. No test had stored a cluster of enough nodes. The command now says which rule it means, and a test pins both.
- **Relays scan.** They had been spared, and were half idle. Their duties run on the event loop, ahead of workers, and show in their speed.
- **A stronger preference for few holders gains nothing.** What it saves in orders it spends in recalls. A round goes to about 17 of 32 nodes, where the least cover has 11.
- **Levelling queues with every round was wrong.** Long rounds then left out whole nodes on old news, and another user's job waited five times as long. A wide round now moves at most half a share.
- **Handicaps are gone.** Each head had learnt them by itself. Speeds are now shared by the whole cell.

Job code now has 59% of a one-core machine, or 85% of what the tunnel leaves, so there the target of 70% is **missed**. On machines of 8 cores it has 82%.

Each by itself, on tables that writes had grown, in jobs a second with no writes. Each figure is one run, just after a restart.

| switch | machines | with | without |
|---|---|--:|--:|
| `few_holders` | 128 of one core | 100 | 77 |
| `joined_ranges` | 16 of 8 cores, 3,148 ranges | 92, 94 | 76 |
| `lasting_catalogs` | the same | 92, 94 | 86 |
| corked records | 128 of one core | 100 | 99 |
| corked records, with eight of `account_rank` in flight and nothing else | the same | 3.6, 3.4 | 2.7, 2.3 |

TLS had handed the kernel 16 KiB at a time, and each became a packet with its own acknowledgement. The socket is now corked while a long message is written.

Only reasoned about:

| design | why not |
|---|---|
| several jobs in one message | any two nodes exchange about four messages a second, so there is nothing to join unless few nodes are heads |
| scans that share a pass over each block | checks and decoding are a fifth of a worker, mostly the wait for memory, and jobs differ in snapshot and columns |
| several pieces in one hand-over | a whole group is now one piece, and the hand-over's system calls are 1% of the core |

## The event loop and the number of ranges

A holder made a view, with its own schema and five coroutines, for each range and round. It now opens up to 24 neighbouring ranges as one view, and refuses them singly only if that fails.
On one node with 199 ranges and three workers, side by side on a busy machine, the loop's time for each job went from 8.4 and 7.1 ms to 7.3 and 5.3. Storage then stopped copying the schema for each replica.
The cost still follows the number of layers. Keeping views open in workers would remove that, but every part of a holder takes views as values, and I did not build it. Nor is there a second event loop.

**A restart under load took 752 ranges to 5,552** in a minute, and the rate from 178 to between 50 and 80. As I read it, uneven cold reads split a few ranges. Their parts had no history, so they lowered the median
that others were judged by, and those split too. Only settled ranges now set the median, and four more restarts split nothing, though the ranges were small by then. Each change of the layout also had every head build its catalog again, which led the loop's profile. A large one is now kept
for a moment, unless a holder has refused.

## Shares that are stuck

On 128 machines the worst wait of each second reached 3 s with no fault, and 5.3 s after a relay came back. A recall is answered only when the running piece ends, and hedges are rationed. A short share is now asked of others 150 ms after
its recall, and a node that ends no piece reports the stall as backlog. In the next run the interactive p99 went from 1.34 s to 1.15, and that worst wait to 2.5 s. Other changes were in that build too.
A node that has just come back still takes work before it is warm, which is probably why two kills still add over 1 s.

## Bringing it into a later build

The figures above are from the build in which this was first written. Its tests for the planner and for stuck shares came along. Tests of the later build then failed, and each showed a fault:

| test | fault | change |
|---|---|---|
| the last holder is recalled soon: 1,551 ms against 675 | only a holder known to be behind was recalled, and an idle cell has no news | a holder is spared a recall only by news that is younger than the request |
| the same, 751 ms | a node judged its speed against its head's prediction. That was 2.5 times too high, nodes learnt the error at different rates, and equal nodes got shares of 0.7 to 1.3 s. Every unseen program is mispredicted | the head compares the holders of a round with their median, so the error cancels. Speeds ride on the same messages, and the most revised prevails |
| a slow node gives its shares back: 16 done twice, and 34 given back | a share was hedged once half of those *still needed* had answered | half of all, as before |
| 16 rounds behind 60 scans: 969 ms, against 472 without `few_holders` | a late round hardly queues, so giving it to few holders only made it longer | few holders are for a job's first two rounds |
| on real processes, a paused node's retry never ended | it had gone whole to a holder that was stalled too | a retry keeps its old place in the queue as well, so it is shared by all the other holders |

The test of the slow node failed again once other changes had moved its seeds, and for 2 seeds of 30, by doing too much twice. Shares that go to few holders differ threefold, so a healthy holder of a large one seemed slow and was hedged.
It is now allowed three times its own predicted time. None of 42 seeds then does too much twice, but seed 18, which the test does not run, takes 1.65 times an even round against the bound of 1.5.
Also sparing any holder that fresh news shows to be keeping up was no better there, and failed the test of stuck shares.

## Starting early

That build also let a job start before its node had pulled the newest writes, by sending the epoch of the layout's last change with each read index. Its gain was never measured, and it is left out.
A node that lags now also fetches schemas before it opens a table, and drafts are published by other commands than they were, so the old argument for its safety no longer covers it.

## A test that held a round open with a stuck share

`test_a_paused_node_wakes_after_its_retry_and_only_one_result_counts` timed out in 6 of 10 runs on a busy machine, waiting for the second result. No answer was wrong. It freezes every worker, and relies on node 0's frozen share to keep the round open.

My first guess was that backlogs sent the whole retry to node 0. Ignoring backlogs for lost shares changed nothing (5 of 12), and was dropped. The counters showed the cause: node 0's share was recalled and asked of the others as stuck,
which is right, and then the round ended before the second result came. The test now runs without `stuck_shares`, with its limits and steps unchanged, and passed 12 of 12. A second test has the same faults with that on, and checks the answer.

## The rules as of 0.6

- **Load.** Every order and answer inside a cell carries what its sender knows of each node's backlog and speed. So on a busy
  cell a head knows them within a few jobs, and no message is sent for it. A backlog is by the clock, at the pace that the node's pieces have lately kept. Heads judge speed by comparing the holders of each round. It covers the processor, other tenants and other duties alike.
- **An idle cell.** A head groups ranges by their set of holders, and works out how much of each group
  each holder should take so that all finish together. It then deals in key order, staying with
  one holder until its quota is used, so each node gets about two long runs, and the same ones whoever asks. A range that is too big is shared
  by its three holders.
- **A busy cell.** A short round that would wait anyway, among its job's first two, goes to about half of the nodes, in whole groups, and those with the least
  backlog and the most speed are preferred. A group whose own holders are all busy goes to one of them. That saves messages, pieces and merging. A second round goes where the first ran.
- **Cuts.** A cut falls between two values of the leading key, unless one value is more than 1/64 of
  a range.
- **Cost.** Each node keeps the time per record that each program has shown there. Work predicted to
  take under `least_piece_time` stays in one piece, on the nearest holder.
- **Workers.** An idle node gives each worker several pieces, so that they finish together. It uses fewer
  workers where merging their groups would cost more than they save, and a busy node makes few pieces for a job's first two rounds.
  A piece goes to the idle worker that already has most of its segments open.
- **Hints only.** A head asks holders for sizes and cuts now and then while jobs run. Old
  figures cost balance, never an answer: a holder serves all of an interval at the snapshot, or
  refuses it.
- **Views.** A holder opens neighbouring ranges as one view, and looks at them singly only where it must cut.

A node sends each peer a program and its machine code once, compressed, and later orders name them by the program's SHA-256. So does any node that has had them in an earlier job. A peer that does not know it says so, and gets the whole order.

In a cluster of several cells, a share's keys and seeds, and an answer's results, are compressed if they take 3 KiB to 4 MiB.
