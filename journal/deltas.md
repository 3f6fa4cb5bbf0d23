# One append-only delta for each replica

This was first built and measured in commit 91e379a, which never became part of the product. [The port](#the-port) says what differs now.

## The problem

At 250 records a second for each core, writes cost the fixed mix 40% of its jobs on 32 one-core machines (92 a second, then 53 to 56 with 4% of the records in
upper layers). [Small fixes](cost-of-fresh-writes.md) had all failed. Each fresh snapshot made a layer, each worker spliced it in, and each batch was planned from six to ten layers.

## The roofline

A one-core node holds 915 blocks and takes 750 records a second, so **a block changes once in about 40 scans of it**. Finding a record's place should then be paid once, by the write. What a scan
must still do is read 5% more records, copy the 8-byte columns that it used to read in place, and fill in the new rows: about 15% of a worker, which is 45% of a busy core. With no job running, I measured
the write path at 4% of an ordinary node (1.4 in the node, the rest in the tunnel) and 41% of each of two relays, so 6.5% of the cell. **That makes 13%, so a tenth was out of reach on these machines** with this write path.
The 15% reported earlier for an idle node included the balancer's copies and 2% that the virtual machine spends by itself.

## Options

| option | why not, or why |
|---|---|
| each worker caches merged blocks | 32 workers would hold 32 copies of the hot columns |
| the node rewrites the hot columns into memory every few seconds | by my reckoning 0.3 s of page faults and copying for each sweep, twice the memory, and still a spliced layer on top |
| run the base and the new records as separate vectors | changes the order of records, which most programs can see |
| send a range's scans to one copy | cuts the upkeep to a third, not the cost of a scan, and work must be able to leave a slow node |
| copy a block's whole patch at each write | 12 kB a write, and every worker faults in the new pages |
| **append fields, and copy only the list of places** | 0.7 kB a write. Chosen; the others were only reasoned about |

A root for each epoch makes every published byte final, so readers need no locks and one image serves all later snapshots. Leaves split as a B-tree's do, which covers a hot account and growing keys.
A delta ends in a segment's footer, so workers, planners and kept results took it with no change. It replaced the cached layers of recent writes, with their merges and their two ways of encoding.
Splices stay for what a delta does not serve: overlapping loads, wide text, gets and old snapshots.

## What it gains

`storage_bench 4000000`, nanoseconds a record for five columns: 2.6 to 3.0 with no writes, 3.2 at 5%, 2.9 at 10% and 3.2 at 50%. It was 4.3 at 10%, and 11.8 for a new worker, which is now 3.4.

Two equal tables of 1.25 million records on one node, one of them written to, with the same jobs sent to each in turn. The worker's time on the written one, weighted as in the mix:

| | fresh writes only | 5% more records, in upper layers |
|---|--:|--:|
| layers (from the earlier entry, by another method) | 1.3 | 1.8 |
| deltas | 1.04 to 1.09 | 1.27 to 1.31 |
| and assembling only the wanted part of a leaf | | 1.22, 1.24 |

On 32 one-core machines, the fixed mix without `account_rank`, 40 in flight, one run of 20 s for each figure. Other work went into the builds too.

| | no writes | first 40 s of writes | about 4% more records | about 17% more, after rewrites | write p50 / p99, ms |
|---|--:|--:|--:|--:|--:|
| layers | 92 | | 53, 56 | | 33 / 87 |
| deltas | 91 | 76, 79 | 64, 67 | 60, 69, 71 | 29 to 36 / 80 to 135 |

So the toll went from 40% to 15% at first and 28% later, or 11% to 25% for each record scanned. **The target of a tenth is missed**, and so is a write p99 of 50 ms, which holds only at 10 arrivals a second (38 ms).

Three nodes of 8 cores took 249,000 records a second with no jobs, and 124,000 beside 139 jobs a second (63 / 258 ms). Offered 250,000 beside jobs, they took 145,000. **That target is missed too.** At such rates a record
costs each node 10 µs with no jobs, and perhaps twice that with a delta to keep. I have no figure for layers on those machines.

## What went wrong

- **On machines the first version gained nothing**, though the storage benchmark was flat. A leaf is half a block plus its new rows, so just over 2,048, and native code ran it as a block and a sliver. That lost
  its paths for a batch of one block: `amount_histogram` and `velocity` took twice as long. Both sizes are now 2,432. Timing each job by itself found it; the mix's profile only showed more time in compiled code.
- **Fetching the next leaf through the program's look-ahead**, not in one burst, gained nothing (1.29 and 1.31, against 1.27 twice), though the burst was half of the cursor's own time. Not kept.
- **After 40 s of writes with no jobs, the next jobs had a p99 of 10 s.** I had let a read do without a delta while one was made, and a delta grow by one column at a time. So forty jobs each encoded every replica's
  recent writes, and the deltas queued behind them. Now a job waits, columns are remembered for each table, and a new delta starts 64 batches back, so that it serves the snapshots of jobs under way. That p99 is 1.7 to 2.7 s, against 1.4 to 2.0 in steady work.
- **Letting deltas wear four times as far under heavy writes** did not help (17 jobs a second against 21, one noisy run each). Not kept.

## The port

It took the deltas, the staggered rewrites (each replica draws a threshold from 7% to 12%) and their niceness. It left the sections, the budget for each worker and the three free upper layers.

| what had changed, or was missing | what was done |
|---|---|
| no byte of a delta was checked | each root, leaf and text has a checksum, and what describes the layout moved into the footer. A scan that finds damage reports it, and the scrub that follows drops the delta |
| a leaf's rows only grow, and summing them afresh would hide earlier damage | a column's checksum is the exclusive or of those of 128-byte slices. A write takes out the last slice's and puts in the new ones, so an error stays. Rows are checked before they are copied |
| readers' memory is bounded | deltas have an eighth of the budget, with no setting, and count until the last view has gone. A node has at most 4,096, as each takes a descriptor |
| bursts of reads of huge recent writes shared the cached layers, which are gone | a read's own layer counts toward the readers' 1/24. Past that it waits for a flush, or if the disk fails, all share one sealed layer |
| a save's conflict check reads epochs, which a delta lacks | a read that does not recur gets a delta only if it says that it just scans |
| the planner looked into the leaves of a delta whose footer had fallen behind | the footer is written after the replay, and a delta is worn once it has grown by a quarter of its range |
| a nice compaction would have shared its threads with flushes, or an urgent one with jobs | there is a fourth pool. A compaction uses it only while flushes cannot need its memory |

`delta_test` flips a bit in each byte of a delta, and in others just before a write: a scan then gives the right records or `kCorrupt`.
The first estimate of a reader's own layer left out the key, and the test of the readers' share caught it at 36 times the share.

### What it costs now

`bench/write_toll.py --nodes 3 --seconds 30 --spells 18`, 300 users, on four cores of a machine with a load average of 160. One run, with no spell without writes at its end, so drift is not ruled out.
Ten answers were checked, and all were right. The build had the [four changes below](#four-small-changes). The earlier build was not run beside it; its own figure was 40% to 50%.

| | jobs a second | processor ms for each job and node |
|---|--:|--:|
| no writes | 71.7 | 13.6 |
| first 30 s | 61.0 | 15.9 |
| minutes 2 to 4 | 52.7 to 54.8 | 18.0 to 18.7 |
| minutes 7 to 9 | 48.0 to 51.6 | 19.6 to 20.9 |
| all nine | 53.0 | |

**So writes cost 26%, and the aim of 15% is missed.** The table has 5% more records on average. A profile of 10 s at 6% more records gave these extra milliseconds for each job and node, on top of 12.6:

| where | ms | why |
|---|--:|---|
| the node | 2.0 | taking 40 batches a second: disk threads, syncs and the log. Functions of the delta's writer are about 0.15 of it |
| a worker's reset between users | 0.6 | more pages to look up and copy back |
| checksums of a delta | 0.43 | most samples are on a slice's first loads, so this is probably waiting for memory that the scan needs anyway |
| the cursor | 0.45 | a third is its burst of prefetches |
| spreading a block's rows, less the widening that it replaces | 0.37 | |

The first row does not depend on storage, and alone is most of the aim. Only one design was measured. Not tried: huge pages for deltas, and fewer syncs for small batches.

**A new delta ended the workers that had kept the old one across their resets**, and a young one wore out after 1 MiB and its recent writes.

### Many ranges

With ranges of 2 MiB and writes, the event loop spent 8.6% of its time in the store's read, and 5.3% in planning compactions, since each move of the retention epoch planned every replica again.
Of the rest, 7.4% was in the subscriber's view, 4.6% in costing pieces and 3.4% in noting reads.

### Four small changes

None was measured by itself.

- A delta has 24 bytes of room for each record of its range, so that it is made afresh less often. Old versions may thus take more of the deltas' eighth of memory. If that fills, the deltas end and are made again.
- A job's pages set `ReadPurpose::only_scans`, unless they ask for changed keys. Without that, each page encoded a layer of the recent writes in its keys.
- The store's read returns only layers, with no copy of the schema.
- A replica is planned again only when its layers change, when retention passes one of them, or if its table has expiries.

### A save whose outcome was unknown

With those changes, seed 2 of `Conflicts.NoChangeIsUndoneAndNoSaveStarvesUnderFaults` failed: a save ended in `OutcomeUnknown`, and the test allowed only success or a conflict.
The first guess, a pause inside a commit, was wrong. The save had been refused for a conflict. A copy of the request could still commit, so the job must end its attempt in the log before it says that nothing was saved,
and it has 3 s for that (`ResultTaker::settle`). The test paused its node for 4 s just then, and the error came at the instant that the node resumed. The changes had only moved the schedule.

Seeds 1 to 44 gave eight such saves, in seven seeds. Each ended as a pause did, and none had committed. **The test was wrong**, as `docs/http-api.md` allows this outcome and the client sends the job again under the same id.
It now allows an unknown outcome only for a save that spans a pause. It ends that attempt itself, reads the save's records, and requires all or none of them, as the log says. The checks that no change is undone and
that no save is refused for nothing apply as before. Its faults, workload and seeds are the same, and all 44 seeds pass. No seed reached an unknown save that had committed.

The other option was to let `settle` wait until the job's deadline. It would spare the client a second run after a long stall, but a cancelled job, or one on a node that is cut off, would then hang for minutes. It was not built.

## The rules as of 0.6

A solid block is a block of an upper file among whose keys no other layer's block begins. A busy account fills such blocks, as do rising keys.

A delta cuts a replica into *leaves* of about 2,000 records. A leaf names some rows of one block, of the bottom or of a file with solid blocks, holds the other records that fall among them, and
lists where each row goes. A write finds its place once, and appends its fields, a new version of that list, and a root for its epoch. So every user's workers map the same delta, read
it at any snapshot, and compare no keys. A scan decodes the block straight to its places, and fills in the rest.

It holds the key and the columns that jobs have lately read, or all narrow ones once they have read four and a third of the table's. It is made afresh when a job reads another column, when a file that it names is rewritten, when flushes have added solid blocks, after a load or an expiry, and when it has
grown large. It is dropped once nobody reads it. While an old one of over 10 s still serves, its successor is made at the priority of compactions. A job that none serves waits for one that is made at once, which takes a few microseconds for each record that is copied.

A delta is never stored. A scan checks each part of it that it uses, and a damaged one is made again. Reads use the layers instead for text of over 64 bytes a record,
a field of over 64 KiB, over 4 MiB of new text among the records of one leaf, and once a node's deltas take an eighth of its memory or number 4,096.
