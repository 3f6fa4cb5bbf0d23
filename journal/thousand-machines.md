# From 107 machines to 1,000

[The first runs](separate-machines.md) left throughput falling with size: 85, 67 and 40 jobs a second on 30, 77 and 107 one-core machines, though a job
cost only 6 to 9 ms of each core. Current figures are in [the manual](../docs/figures.md). Every number here is one run, and other work went into the builds between runs.

## A round waits for its slowest holder

A profile of 32 machines at peak showed 56% in workers, 21% in the node and its tunnel, and 19% idle. Two rounds in five hedged a slow holder, and
the hedge went to the back of another queue while the first request ran too.

| option | why or why not |
|---|---|
| one head for each cell, which knows every queue | 10,000 messages a second on one core; only reasoned about |
| hedge sooner | a slow node then works only on shares that are being done elsewhere; only reasoned about |
| the holder refuses when its queue is long | needs a forecast, and misses a stall that begins later; only reasoned about |
| the head **recalls** what a late holder has not started | chosen: lateness is judged against the same round, and nothing is done twice |

| 32 machines, 40 in flight | jobs/s, light / full writes | p99, light | CPU |
|---|--:|--:|--:|
| before, on a table that had been written to | 59 / 46 | 1.24 s | 86% |
| with recalls | 62 / 53 | 1.46 s | 92% |
| and one order for scans, and two pieces a node in place of three | 73 / 61 | 1.13 s | 93% |

I had expected recalls alone to cut the p99, and it rose. Reading the queue showed why: a share under 4 ms passed others, so the same round was early on one
node and late on the next, and a job waits for its latest. The last row also has cheaper scans in it, so I do not know each change's share.

On 128 machines I then switched the constants every 15 s within one run, twice round. By mistake only half the clients ran, so this is with 20 in flight.

| variant | jobs/s |
|---|--:|
| late at 1.2 times the median | 65, 65 |
| at 1.03 | 66, 67 |
| at 1.7 | 70, 67 |
| a reported backlog fades ten times slower | 71, 68 |
| that, weighed a third as much, with slower handicaps | 64, 63 |
| no backlogs, and slower handicaps | 67, 68 |

The differences are hardly above the noise. I took the slower fading, and 1.35 as a guess between two measured points.

Holders also keep the machine code that rounds bring, since otherwise 300 drivers' nodes each compile every loop. Heads ping only nodes that are late:
with even queues, everybody would have been pinged ten times a second.

## `hold_above` should not have grown with the cluster

It had been raised to keep two counters out of exchanges, and so kept `account_rank`'s dicts in the driver: 25 s and more. Once those counters sent only their
[leaders](leaders.md), a constant served, and the job took 1.0 s on 32 machines.

## Relays

At the full write rate they were at 94 to 99%, half of it in the tunnel, and a writer that had landed on one fell 1.5 s behind. They now take no clients, heads or scans.
Twice a relay that was merely slow stalled every job for 10 s; the first time the cause was my own profiler. [The write path](writes-at-scale.md#a-relay-that-is-slow-or-comes-back) has what came of that.
On 990 machines, with compression, relays were at 49%.

Skipping to the next seat made one neighbour the head for all the log's members and the relay, which may be why the busiest node sent three times the mean. The second try now goes across the cell.

## Jobs that hung after a cut

Five jobs waited for their whole timeout after a network cut had healed. A node stops a peer's calls when any connection to it fails, and
the old connection fails seconds after the new one works. So it stopped new calls, in silence, and went on answering pings. It now tells the caller. I found this by reading, and
a test reproduces it; no cut has been run on machines since.

## The log collapsed at 1,000

I had rehearsed on 128, where starting and loading everything at once takes 50 s. On 990:

| attempt | what happened |
|---|---|
| all join within 10 s | still at epoch 320 a minute later, with a new term and the founder at 100% |
| 15 joins a second | all up in 80 s |
| then all stage 19,000 pages | 20 to 45 epochs a second, and no answer from the leader |
| pause the loaders, and wake them in waves | no better |
| kill them, and resume 18 a second | 5 to 15 epochs a second: it did not recover when the load was taken away |
| start again: `election_timeout=3s`, 20 joins a second, 6,400 pages | loaded in 167 s |

My reading of the client: a call that waits 100 ms starts polling the followers for a new leader, 8 times a second, and is repeated up to five times. From 990 nodes that
is several times what four one-core followers can answer, and the leader needs them for every commit. One ordinary node had sent 639 such messages and 36 proposals.
I did not look at a follower, and changed three things at once, so this is not proved. [Gates](gates.md) came of it.
The simulator could have warned me: it counts 6,000 messages a second for each voter while 1,000 nodes join.

Those attempts left time for under five minutes of load, where I had planned twice that.

## The hot account, again

I foresaw that `velocity` would carry a deque of up to 68,000 items across each of a hundred cuts, and made such carries travel compressed. I did not foresee the rounds: 16 on average, and
31 for the slowest jobs, against 2 on 128 machines. My guess is that a piece shorter than the window hands on a wrong carry, recalls make such pieces, and after three rounds repair turns serial.
Recalls cannot be the only source, since the job took 8 rounds at low load. One cell ran at 77% and the others at 50%.

Not tried: cutting no piece of a hot key shorter than its carry, or letting a piece read the records before its start. Nor did I build the other remedy that I had sketched, in which
a head keeps a float sum's first results and works out its pieces' seeds itself. I put its gain at 200 ms for one job; that job turned out 500 ms slower than a plain scan.
