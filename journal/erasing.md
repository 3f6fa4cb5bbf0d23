# Erasing a customer

## Delete by prefix

A tombstone for an interval would be one command in the log, but a new case for every scan, delta and merge. A customer has hundreds of
records, so the delete reads the keys and stages an ordinary delete for each. It commits under a hold on the interval, as a
[save](bugs/loss-71-a-backfill-undid-changes.md) does, after staging the keys that have changed meanwhile.

The simulator found its count wrong in 15 of 100 seeds: an expiry removes records and changes no key. It now counts again if one has come between.

## Purge

| option | why not |
|---|---|
| move the cluster's retention epoch | ends every job's snapshot, on every table |
| remove only the named keys from old versions | the log would have to keep those keys, and old snapshots would silently change |
| **a retention epoch for one table, and a bottom merge of each replica** | |

The purge is an epoch in the layout, so a node that was away needs no message: it finds that its replicas' last sweep is older.

The records are in more places than segments. Intake files are shared between tables and go only when trimmed, an idle log was
never trimmed, and the log's own file has keys in the bounds of loads and holds. [The store's page](../docs/internals/store.md#purges) has the order.

Being purged is not stable: a node that has finished may then receive a copy from one that has not. So the caller needs two
rounds running in which all are done.

In 3 of 400 simulated runs, a load's part that had been hidden came back during a purge, and passed for a new one. A part that is found on the disk now counts as old.

A purge that a tag stands against is refused, not applied around the tag. Otherwise it would either break the tag's promise or its own.

## The rules as of 0.6

`PurgeTable` moves one table's retention epoch forward. While the trim epoch is below it, or a node reports that step 2 waits, the leader parks ranges that have no majority, and leaves silent holders behind. Each node's `Purger` then waits for these in turn:

1. The trim epoch has passed the purge. A table with a range that is parked, or an open load or a draft that may have its records, from before its purge is put off, and the others go on.
2. Every intake file from until then has gone, and the log has been asked again about every part of a load. Parked chunks are copied to a new file.
3. The commit log's file has been rewritten from a newer state. A former member fetches that from the leader. Logs and manifests that were put aside have gone.
4. Every replica of the table has been merged whole, into a segment that is labelled with its range, and no other segment from before the purge is on the disk.

The manifest records that. A chunk that was sent before the purge undoes the record, as does a segment or an intake file that comes back to the disk, so the caller's node needs all nodes to be done in two rounds running.
Once the trim epoch has passed such a chunk, holders refuse it, and its sender asks the log about its writes again. The leader takes the keys out of a command whose records it can no longer take, and widens them to whole ranges if it has both repeats and new writes. A replica that is not yet purged is merged on its way to a peer.
