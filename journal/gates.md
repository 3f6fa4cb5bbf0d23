# Keeping 1,000 nodes away from the commit log

**Problem.** On 990 machines [the log collapsed](thousand-machines.md#the-log-collapsed-at-1000) when all nodes joined, and again when all staged a load. It did
not recover when the load was taken away. The simulator had counted those messages but charged nothing for them, so it could not show that. Later figures are in [those of 0.4](figures-of-0-4-and-0-5.md#in-the-simulator).

## Making it happen again

Each simulated node now works off what it sends and receives in one queue: 0.32 ms for a message, 15 ms for a megabyte, 4 ms for a connection.
On 1,000 nodes the unchanged store (`67bf8a9`) then did this:

| phase | result | what the leader and followers were doing |
|---|---|---|
| all join | 112.5 s, with a queue of up to 20 s at the leader | the leader sent 8.5 MB/s of log messages, and answered 330 polls for a leader and 350 reads a second, to 999 nodes |
| all stage 2,000 pages | 8.8 s; 12.1 s and an election in a second run | every member had 999 connections |
| then 250 batches and 10 scans a second | the median write waited 21 s | nodes went round their relays: the leader sent 8.5 MB/s of feed, each follower answered 950 polls a second, and the mean node sent to 780 others |

On 500 nodes the same build joins in 5.4 s, which is why a rehearsal on 128 showed nothing. The guess from the machines, polls and repeats, was
one cause. The other was that every fall-back costs more than what it replaces, and overload makes all nodes take it at once.

## Options

| option | outcome |
|---|---|
| a longer `election_timeout` and a paced start | it worked on 990 machines, but a default must be safe, and jobs then waited up to 12.6 s when the leader was killed. In the simulator a paced start alone still ends in the 21 s above |
| a back-off that grows with the cluster | built for repeats of calls to the log, and for catch-ups. Alone it would leave every node connected to every member; not measured alone |
| **one gate in each cell**, with four calls under way | built. The leader's peers during a load fell from 999 to 80 |
| **sponsors** for starting nodes, which have no cell yet | built. Joining takes 9.8 s |
| **ping a slow peer in place of timing out** | built, since a timeout makes all callers leave at once and overload the next peer |
| **a large cell takes a new relay**, and its nodes do not fetch for themselves | built |
| **a window of bytes towards the gate**, and patience with holders that follows their usual wait | built |

These went in as two commits, so each one's share is not known.

## Where gates start

They were on above 1,024 nodes, and are now on above 64. One build with gates off and on (`--funnel-nodes`), batches of 16 kB, one seed each:

| nodes | load, s | elections in it | write p50 / p99 in the next 4 s, ms | longest job when the leader is killed, s |
|--:|--:|--:|--:|--:|
| 128 | 1.2, 1.4 | 0, 0 | 32 / 58, 21 / 51 | 0.6, 1.0 |
| 256 | 2.6, 2.0 | 0, 0 | 47 / 122, 23 / 59 | 1.2, 1.2 |
| 512 | 6.5, 2.4 | 2, 0 | 83 / 180, 31 / 113 | 1.3, 1.2 |

Much of the gain for writes is that fewer connections are made; ten seconds later the p50s are within 3 ms of each other. With batches of 630 kB on 128 nodes, gates add 10 ms
to a write's p50 and take its p99 from 42 ms to 72, past the target. So 256 might be the better limit. It stays at 64, because a run on 128 machines then rehearses the path that 1,000 take, and
because the simulator understates overload. Machines should decide it.

## Checking it

The fault simulator hardly reached the new code: 500 seeds passed 928 calls through a gate, and no node ever got a sponsor, since a crowd began at 16 nodes.
That number now follows `funnel_nodes`, and a fifth of the seeds get 8 to 10 nodes with gates.

| check | result |
|---|---|
| 10,000 new seeds | none failed. 269,967 writes, 66,879 calls and 29,377 feeds went through gates, 32,919 gates were shunned, and 6,761 starts had a sponsor |
| the history checker on 20 processes in two cells with gates, 145 s, 23 faults | no violation in 6,264 reads |

Two scheduling tests failed once the simulator's random draws changed. They compared single waits, which failed for half of all seeds, and now compare medians of seven under the same limits.

## Not settled

- **None of this has been measured on 128 or 1,000 separate machines.** The simulator gives 0.1 s for a lost data node where 128 machines gave 33.7 s, so it does not have that cause, and gates may not cure it.
- A paused relay still delays jobs by 1.3 to 1.4 s at 1,000 nodes. Noticing takes 0.35 s; the rest was not traced.
- 1,000 nodes with batches of the full size do not fit in memory, and nor did the 19,000 pages of the load that failed.
- A first rehearsal of `hot.toml` on 72 processes had job waits of 4 s, on a machine with a load average of 75 to 97. On 8 threads of its own the p99 was 0.9 s.

## The rules as of 0.6

Above `direct_nodes` nodes, the leader gets few calls however many have something to ask. Requests wait on the nodes that make them.

| rule | what it prevents |
|---|---|
| a node reads through a relay of its cell, and a starting node calls through a sponsor. With over `direct_nodes` cells, relays call through a dedicated follower | every node connecting to the members, and polling them for a leader |
| after its first command a node connects to that follower, or with fewer cells to the leader, at a random time within 30 ms for each node. Its commands then go straight there, and to a relay only if that is late | a write waiting for a slow relay; all nodes connecting at once |
| a caller has at most four commands or queries under way | a long queue at the leader |
| a slow call is first repeated after four election timeouts | repeats that keep a busy leader busy |
| each of those joins the commands that it gets into one call, and answers snapshot reads with one read, begun after they arrived | a message to the leader for each write and job |
| they remember how far a new leader has confirmed an old one's history | a read at the leader for each node after an election |
| a member spaces long replies, whatever the cluster's size | heartbeats waiting behind a large epoch or layout |
