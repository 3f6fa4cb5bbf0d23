# 8,000 nodes and 400,000 ranges in the simulator

**Problem.** The targets at the real size had never been run. Each node's layout takes 140 MB, so a simulation needed a terabyte, and a stand-in of 1,000 nodes and 3,000 ranges served instead.

## Making it fit

| option | verdict |
|---|---|
| share only the ranges | the indexes are half of a layout, and 8,000 lists of 8,000 nodes alone take 19 GB. Not built |
| persistent trees | each node would still apply every change, and so drift apart from the others. Not built |
| one layout that is wound to and fro | views keep pointers into it. Not built |
| **copies share two parts until they change one, and a pool has each version once** | chosen. A real node has no pool, and never copies |

Changes still travel and are decoded by every node, except while the cluster is set up. A whole layout travels as its version, so **a start costs less than it would**. Setting up takes 85 s and 4.3 GB.
A second with 250,000 records takes 52 s more, or up to 200 s and 8 GB with 40 jobs in flight. So phases are short, and each runs in a forked copy of the cluster.

The first forked run reported a missing record. Deltas live in shared memory, which the copies then wrote over each other. No job may now run before the fork, and no answer has been wrong since.

## The targets

`simulate_scale 8000 writes apart PHASE --share-layouts --ranges-per-node 49 --keep-ranges --domains 3 --slowness 0.1 --batches 500 --batch-records 500 --batch-bytes 32000 --patience 2 --starts 4000 --warm --stretch 0.3`.
A message costs 0.032 ms, a megabyte 1.5 ms, and connections nothing. **Each row is one seed and one to four simulated seconds.** Records have a tenth of their real bytes, jobs read a small table with a range or four on each node, and no run reached a flush.
"40" is `--in-flight 40 --jobs 0 --job-ms 20`; the others have ten empty jobs a second. Waits are in ms.

| target | jobs | measured | met |
|---|---|---|---|
| writes, p99 50, on 8,000 nodes | 40 | 16 / 25 | yes |
| on 2,000 | empty | 14 / 20 | yes |
| on 1,000 | empty | 14 / 20; a twentieth of the batches were updates, which took 19 / 23 | yes |
| on 1,000 of one core, with connections at their cost | none | 33 / 70, from 52 / 128 | **no** |
| an empty job on 8,000, 50 | empty | 53 / 72; 136 / 154 if its node must first connect to 250 heads | **no** |
| 2 s more when the leader is killed | 40 | longest write 682; longest job 2,397, against 2,331 without | yes |
| its link is slow | 40 | write 1,171; job 4,622 | **not for jobs** |
| its disk is slow | empty | write 44; job 583 | yes |
| a relay's link is slow | empty | write 115; job 250 | yes |
| a node's link is slow | empty | write 615; job 285 | yes |
| a whole cell is at an eighth of its speed | empty | write 169; job 185 | yes |
| a zone is lost for a day, and nothing is refused | empty | lost for 3.5 s, in which writes kept up. **In the 2 s after it restarted only 90 of 1,000 began,** and I stopped the run there | **not shown** |
| the cluster doubles | | not run | **not shown** |

The 40 jobs all began at once, with no catalog or program cached, so their waits say little. A slow link has 150 ms of delay.

## What it showed

Turns of the event loop were timed by sampling the simulator's own stack, since simulated time does not charge for them.

| what | took | now |
|---|---|---|
| after an election, [all nodes were in doubt](bugs/hang-1621-a-new-leader-doubted-every-node.md) | a second stall of writes; 70 ms on each node that wrote | gone |
| a new copy [fetched every chunk](bugs/hang-1622-a-new-copy-fetched-every-chunk.md) | hundreds of connections | only those with records for it |
| a new leader's balancer copied the layout | 240 ms | it copies pointers |
| credit searched every late node's ranges | up to 150 ms | those of the 64 latest, and it settles less often among many nodes |
| choosing the log's voters | 70 to 90 ms | it looks each voter up once |
| a relay sent 500 offers in one turn, and the chunk's commit queued behind them | 16 ms | they go four cells at a time, and the commit takes the other relay. Writes went from 26 / 44 to 14 / 21, though only the first run paid for connections |
| relays connected to each other for the first chunk | 200 ms | they greet each other every two minutes |
| a starting node built its layout | not timed | on another thread |

Only the first and the offers were measured again. On 1,000 one-core nodes the two changes to offers together took writes from 52 / 128 to 36 / 65; neither was run alone.

## What is left

- **A zone's return.** Hardly any node had rejoined after 2 s: each member gives out one layout in 1.2 s. The simulated writers pick any running node, and wait 2 s for one that has not joined. That is [the cause of their stall](bugs/hang-1723-writes-wait-at-a-zone-that-returns.md).
- **A lost zone.** Credit was withheld in its second to fourth seconds, which halved writes in one of them; the cause was not traced. With two of five voters gone, one follower serves the whole feed at 92% of its thread. Every heartbeat's answer lists 2,667 suspects twice.
  By arithmetic the log then keeps 0.6 MB more of chunks' descriptions each second, up to 1/64 of its memory, and saving its state encodes them on the loop.
- **Doubling.** Every node decodes every move, which is too much to simulate at this size. By arithmetic the followers can feed 2,000 moves a second to 500 relays. A tree for the feed would lift that, and relieve the followers of one-core clusters, which are 70% busy.
- **An empty job** waits for its own node to get the snapshot, which takes the offers and a relay's round, and only then asks 250 heads. Clients that kept to 1,000 nodes would keep those connections open.
- **Updates** still ask a holder of every range. The benchmark's overwrites are puts, which do not. An update of a lost record cannot be kept, so not asking would weaken the promise. They were not run on 8,000 nodes.
- Planning a shuffle is not in this simulation, and still grows.
- Real processes have not confirmed the counts from 32 to 128 nodes since these changes. So the advice to keep to 1,000 nodes stays.
- `Scheduling.ANodeThatFallsBehind...` was not looked into further, and no test was added for a give-up during a purge.
- **The audit record and the jobs' backups** can now run in the simulator. A test of them (`tests/server/keeping_test.cpp`) is on the branch `cluster`, not here. 15 of its first 26 seeds fail, all in waiting for exactly two nodes to name each other as a job's holders.
  That may be the test, as a third copy fails it too, or the product; it was not traced. No seed failed on an answer or an event. That commit also stops every node from sorting all others twice a second for the audit's holders.
