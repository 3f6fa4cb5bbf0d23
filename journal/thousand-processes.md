# 1,000 node processes on one machine

`bench/many_nodes.py --nodes 1000 --jobs 0`, on a shared 32-core machine with other builds running. It
presplits a table into 1,000 ranges, and one client writes batches of 1,000 records across all keys.

I expected trouble from threads, memory and syncs, and made thread pools start on demand and end when
idle. None of those was a problem: `up` took 2 to 4 s, and the median idle node had one thread, 2.3
MiB of private memory, 9 connections and sent 3 messages a second.

## The collapse

100 nodes worked at once. At 1,000 the writes failed with `Unavailable` after 30 s, and the log went
through eight terms. I first suspected the disk, but the leader's one thread was saturated, and a
request for its counters took up to 930 ms. After about 20 s:

| what | figure |
|---|---|
| sent by the leader | 819 MB in 77,000 messages, over 780 epochs |
| balancer's probes | 2,905 swaps and 1,353 moves, of ranges of a few kilobytes |
| nodes catching up from intake chunks themselves | 8,094 times |
| nodes changing their monitor | 1,571 times |
| sockets on the machine | from 14,000 to 217,000, in another run of 40 s |
| leader's profile | 32% reading the feed, mostly copying layout changes; 16% encoding it; 14% planning |

My reading: needless moves made the feed large, the leader fell behind, and each late node fell back
on asking more nodes, which made it worse. Heartbeats waited in the same queue as all that work.

## Two changes

1. The balancer ignores gaps under 1 MiB, and caps its changes by the size of the cluster.
2. A scheduler's turn ends after 0.5 ms, where it used to run 256 tasks however long they took, and
   connections are served ahead of other tasks.

They went in together, so I do not know each one's share; the first is probably most of it. Then 3,000
writes in 34 s (`--rounds 15`) had a median wait of 10.9 ms, against 9.1 ms on 100 nodes, with no
election, and a scan returned exactly what was written.

| while writing | median node | busiest node |
|---|---|---|
| messages a second | 94 | 4,324 |
| CPU | 1% | 27% |
| connections | 43 | 999 |
| private memory | 5 MiB | 23 MiB |

## Not settled

- The trigger is gone, but the fall-backs that fed the overload were not changed. Real rebalancing at this size is untested.
- The leader keeps a connection to every node that has ever asked it anything, as idle connections are never closed.
- These runs had no jobs, and no TLS.
