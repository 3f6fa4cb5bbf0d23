# What fresh writes cost a scan

## The problem

At 250 records a second for each core, writes should cost at most a tenth of the jobs. They cost a third. The leads were the encoding and
splicing of each fresh snapshot, and the checks and decoding that every scan repeats.

## Method

`bench/write_toll.py` with three one-core nodes, on a machine with a load average of 40 to 140. One build varied by 40% from run to run, and
a first, alternating comparison seemed to show that checksums cost a quarter. They do not. **Two or three clusters were then run at the same time on
the same cores**, with one change between them, and compared by processor time for each job. Equal builds agreed within 3%.

## Where the time goes

| records in upper layers | worker's ms for each job | jobs a second |
|---|--:|--:|
| none | 3.5 to 4.4 | 113 to 142 |
| 0.3%, after 15 s | 4.8 to 5.7 | 78 to 105 |
| 5%, as after four minutes | 6.3 to 7.9 | 51 to 87 |

Those are separate runs, so read the ranges loosely. The last row is the usual state, as a range is rewritten at 12%. It matches the 4.7 and 7.3 ms of 128
machines. Of its extra time, 0.6 ms is spreading columns, 0.65 making splices, 0.35 planning batches, 0.35 filling in rows, 0.35 checks and 0.25
allocation. The node's own process adds about as much again, mostly for the write path. Encoding the newest layers is 1.4% of the core.

## What was tried

Worker's milliseconds for each job, with the change and without it, side by side:

| change | no writes | under writes | |
|---|---|---|---|
| no checksums at all | 3.29, 3.27 | 3.74, 3.87; 4.03, 4.42; 4.99, 5.06 | not kept |
| none on key columns | 3.29, 3.27 | 3.83, 3.87; 4.19, 4.42; 5.01, 5.06 | not kept |
| a whole block in one batch | 3.53, 3.50 | 4.24, 4.23; 4.81, 4.76; 4.65, 4.66 | not kept |
| recent layers that grow by 16, not 4 | | 4.53, 4.39; 5.56, 5.36 | not kept |
| or by 1 | | 4.41, 4.39; 5.38, 5.36 | not kept |
| patches, at 0.3% | | 5.26, 5.02; 6.09, 5.62 | c05035c, removed |
| patches, at 5% | | 8.53, 8.02; 8.54, 7.64; 8.22, 7.47 | |

- **Checksums stay.** A profile gives them a fifth of a worker, but that is the wait for memory, which moves to the decoder without them. Checking
  once would also need a proof that a mapped page was neither rewritten nor read from the disk again. On the wide set's light jobs, with their text
  columns, one noisy pair of profiles suggested up to 8% of all time; the totals showed nothing.
- **A patch** kept a stripe's newer fields in one small array, named by the stripe's newest write, so that it outlived merges of the upper layers. The
  functions that it replaced halved. But a stripe is written every second or so, and each set of columns then has to fill the patch again.
- **Rewriting sooner** (6639d23, removed) compacted a replica once its scans had lost more time than the rewrite takes. I had reckoned on 8% of the core in place
  of 25%. In one run of three minutes the worker's time fell from 7.3 ms to 6.1, not to 4, and was back after about a minute and a half. The rewrite
  took jobs from 73 a second to about 50 for 25 s, and their p99 from 0.6 s to 1.1. All three copies are scanned in turn, so all three are rewritten.
- **Jobs sharing one pass** was only reasoned about. A worker serves one user, jobs in flight have different snapshots and cuts, and the checks that they would share are free.

So the target is missed. Not tried: sending a range's scans to the same copy, which would make splices and rewrites serve three times as many jobs; and
finding why a freshly rewritten range still scans at 6.1 ms.

## The node's thread

One node of about 100 ranges, with 8,000 records a second, as a machine of 32 cores has. Two clusters side by side; milliseconds for each job:

| | the node's thread | all processes |
|---|---|---|
| no writes, planning pieces on another thread or not | 3.27, 3.32 | 16.2, 15.4 |
| writes, encoding on other threads as well or not | 7.6, 8.2; 7.5, 8.4; 7.7, 8.7 | 34, 29; 35, 34; 36, 32 |

Planning aside was removed (c4f159f). Encoding aside stays for nodes of over 64 replicas, where that thread is the limit and cores are many. What is left is
flat: views are copied, encoded and freed for each range, and the write path is in it too. That thread would still stop near 130 jobs a second.

## Orders

On 128 machines each node sent 30 kB for each job, in orders of 10 kB. A peer is now sent a program and its machine code once. The name is
random and the sender's own, so it needs no hash that a user could aim at. Its gain was not measured on separate machines, and on one machine there is none.

## Many ranges at once

A `presplit` into 10,000 ranges held the event loop for 57 to 74 ms. Replicas are now reconciled only where the layout changed, 256 ranges in a turn. One run still
stalled for 59 ms; a profile's longest stretch was a head building its catalog and planning in one turn, so those are now two. The simulator found one fault in the first
version: a copied replica had relied on the whole walk to give it new columns.
