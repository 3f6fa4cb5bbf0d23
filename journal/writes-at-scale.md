# The write path at 1,000 one-core nodes

**Problem.** 250,000 records a second arrive as 1,000 batches, and each batch has a few records for every cell. A one-core
machine can send about 2,400 messages a second, and a megabyte costs it about 15 ms. By `simulate_scale 1000 --batches 1000` the leader
would have sent 7,400 messages a second, and each relay 2,000.

A small cluster can rehearse this. With 32 machines and batches of 8 records, the relay and the nodes see what they would
at 1,000, and the leader the same commits. The old build then had its leader at 99% of a core, its relay at 92%, and a write p99 of 3.5 s.

| messages sent a second, simulated (nodes sent to) | before | pacing, offers, pulls on demand, feed from followers | and the pool |
|---|--:|--:|--:|
| leader | 7,447 (870) | 2,113 (875) | 1,247 (44) |
| busiest follower | 1,029 (5) | 905 (36) | 1,243 (855) |
| relay | 1,984 (756) | not counted apart | 504 (58) |
| other node | 68 (28) | not counted apart | 49 (31) |

No job runs in that phase. With readers always waiting, a relay answers 670 pulls a second in place of 330. It also receives 1,000
offers a second, where it used to receive 1,000 replies. The longest simulated write went from 16 ms to 25, which is the price of batching.

## The leader

Of its 7,447 messages, 4,577 went to followers, because it made an entry whenever one had committed. 1,102 were feeds, 1,031 answers to commits,
and 640 answers to the read that an idle node makes before it proposes.

| option | outcome |
|---|---|
| **space entries while many nodes send** | built. 4,577 became 900 |
| **followers serve the feed** | built. A relay that gets nothing from its follower in 100 ms asks the leader, and then less often |
| **a delivery counts as proof that the log is up** | built. The reads went |
| commits through one node of each cell | reasoned only: at 32 a second for each cell, nothing would be batched |
| commits through all four followers | reasoned only: a commit would wait for the follower's tick and then the leader's |
| **commits through one follower** | built, once the machines had shown that 2,100 would still be most of the leader's core |

## The relay

Sending from 1,000 nodes to 1,000 takes fewest messages when one node gathers for each cell, so the relay stayed.

| option | outcome |
|---|---|
| **the intake node offers slices before the commit** | built. It halves those messages, and a round no longer waits for the slowest of 35 holders |
| pass all writes through one node of each cell | it exists, and is on above 1,024 nodes. It bounds connections, but that node sends 1,500 messages a second, and a write gains a hop. Not compared on machines |
| route by rows and columns, with no relay | reasoned only: every node would send about 530 messages a second |
| a longer fixed pause between rounds | reasoned only: every job waits for it, even on an idle cluster |
| **nodes pull when a reader needs it, with a bound on the rate** | built |
| **merge an epoch's slices** | built. A relay would have cut 17,000 slices a second, mostly of one record |
| **compress offers and answers** | built. I had taken bytes to be the smaller cost; on 128 machines half of a relay's core went to the network's tunnels and the kernel |

For 36 records, zstd's level -3 gave 3.0 times at 1.1 ms a megabyte, level 1 gave 4.2 at 2.0, and -10 gave 2.7 at 0.6. I kept -3, which chunks already use.

## A relay that is slow, or comes back

On 128 machines two things each stalled all jobs for about 10 s. A relay that had too little of its core fell behind, but answered every ping.
And a relay that had been cut off for 8 s took its cell back at once, and began at its own old epoch. A simulator test reproduces the second
(10.3 s, and now under 0.5).

Each node could leave a late relay by itself. But intake nodes would go on offering to the old one, so the new one would have to fetch
everything and would fall behind too. The leader therefore decides, from the lag that heartbeats already show, and its word reaches
everybody with the suspects. That takes about 2 s. If many cells are late at once, it slows the writers as before.

## Found by reading

None of these had shown at 107 nodes, and I fixed them without seeing them happen, except the first, which the simulator counts.

- Every 2 s the leader asked every holder to confirm its chunks: 1,000 messages in a burst. Holders now vouch in their heartbeats.
- During a bulk load every node asked the leader each second which parts were needed, and each answer went through all 20,000 or more. Nodes now take turns.
- That load's one epoch is megabytes of feed for every relay, under a fixed timeout. The timeout now doubles.
- 8 GB of untrimmed chunks is 51 s of writes, so one dead node would soon have stopped them all. The limit now grows with the cluster.

## A test that passed by chance

`MuchReadKeysEndUpOnMoreNodes` failed after these changes, which only altered the simulator's random draws. It wanted four hot ranges on seven of eight nodes, which
held for 15 of 24 seeds before and 8 after. Six nodes with two ranges each are as fast, and it passed a seed in which one node had three. It now bounds the
busiest node's share, which holds for 22 of those seeds.

15 against 8 could have been a loss, so both builds then ran seeds 1 to 150. Seven or more nodes had a range for 73 seeds before and 72 after, and never fewer than six.
No node had over half for 143 and 137. So the old test was a coin toss, and the new one still fails for about one seed in eleven, where the balancer leaves three ranges on one node.
That was [the balancer's fault](bugs/test-3-much-read-ranges-stayed-together.md).
