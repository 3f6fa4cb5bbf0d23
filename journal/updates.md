# Updates without a second kind of version

An update gives a key and a few columns. Scans, splices, deltas, compaction, copies and backups all take a version to be a
whole record, and the scan's speed rests on that. Only the last option was built.

| option | why not |
|---|---|
| read the records, and write them whole under a hold | moves every column through intake, to three nodes. Under ingest it is refused or holds writes up |
| mark some versions as partial, and combine them in the scan | every reader and every format learns of it, and scans pay until the next bottom merge |
| resolve it when the replica applies the commit | reads files on the node's thread, and holds up every later commit |
| durable layers of updates, in the manifest | as for partial versions, with a new case in splits, merges and copies |
| **an update counts as unflushed until a flush resolves it into ordinary versions** | |

So recovery needed nothing new: the log is not trimmed past an update until every holder has resolved it, and after a crash it
comes again from intake. The price is that resolving rewrites every column of the records, in the background.

Replicas resolve at different times, so each must still have the same past. Three things could take it away:

- **A merge beneath the update.** With a horizon above the update it could drop a record that expired *after* the update, which
  counts as a write and should have kept it. No horizon now exceeds the flushed epoch. Two ranges merge only when that holds for both together.
- **The log forgetting an expiry.** A later cutoff outdoes an earlier one for reads, but a record that the earlier one hid must not be
  brought back by an update between the two. The earlier one now stays until the trim epoch has passed its successor.
- **A reader that passes over the update.** That is right for other columns, unless an expiry follows it: then whether the record is there depends on it.

The first measurements (`bench/backfill.py`, 4 million records) changed two things:

- A large update waited for the next ordinary flush, and each scan of its column spent 1.3 CPU s on resolving it. Now it asks for the flush itself.
- The resolved layer was as large as the bottom, so the two were merged at once, with both versions of every record. That took background work from 20 to over 50 CPU s,
  and a sum from 0.02 to 0.075. Now that merge waits for the retention epoch. It does not wait for a tag, since the bottom may hold versions that no tag sees.

A save in this mode needs no conflict check, because it cannot undo a delete or a write to another column. It can overwrite a
newer value in its own columns, as any write can.

## A back-fill on an earlier build

`bench/backfill.py` sets one column of 4 million 630-byte records, on three nodes that share four cores of a busy machine:

| | |
|---|---|
| the save | 1.6 to 3.3 s, and 5 to 6 CPU s |
| rewriting, on all three copies | 20 CPU s at once, and 20 more after `snapshot_retention`. Between the two the table takes twice the space |
| a sum over the table | up to twice the CPU time between the two, after slower first runs, and then as before. While a tag keeps the old versions, two to four times |

A purge of that table took 6 s.

## The rules as of 0.6

| until then, a read | |
|---|---|
| of other columns | passes over it, as does a delta of those |
| of its columns | resolves it for those keys and columns alone, or waits for the flush if that is, or turns out to be, too much. If the range has split meanwhile, or the disk takes no writes and the result does not fit, the copy refuses and the read is tried again |

A load, a copy or a merge of ranges needs the recent writes among the layers. Those from the first update to the last then become one layer that holds the batches as they came. Any layer of updates is flushed at once.
