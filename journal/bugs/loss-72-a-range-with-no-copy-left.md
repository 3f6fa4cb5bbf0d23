# A range with no copy left

Found by independent testers (models).

**How it showed.** Three nodes of nine lost their disks and came back empty. `status` named no range. A load of the lost keys was acknowledged and could
never be read. No job on the whole table answered, no table could be backed up, and the only way out was to drop the table.

**Cause.** Writes and alerts asked only whether a range's holders were up. The leader knew from heartbeats that none had a copy, but told nobody.

**Finding it.** The leader's `LossFinder` takes the ranges that no live holder reports whole, and asks the holders. The census alone will not do: it also
lacks ranges that a node has yet to look at, or that are catching up. There are two ways to be lost. The replica is missing, or it waits for a chunk that is
missing. The second is what a wipe just after a first load gives, since holders then make empty replicas and wait for the load's parts. The result travels with
the suspects, by range and version, and one function, `ClusterView::obstacle`, now serves writes, loads, saves and reads. A load is checked again as it commits.
A range with two empty holders and a silent third counts as lost too: it acknowledged unreadable writes in the same way. Requests wait for their timeout and do
not fail at once, as for a lost majority, because a disk may return. `/health` stays 200, or a supervisor would restart every node.

**Giving it up.** The hard part is a copy that turns up afterwards. A replica says only which keys it has and through which epoch, so it would catch up and
serve records that its peers lack.

| option | verdict |
|---|---|
| a new range id, with new holders | not enough: replicas are matched to ranges by keys, and a holder may start on its old disk |
| a deletion by key interval, applied by scans and merges like an expiry | it touches every read, for a rare event |
| mark new replicas with their oldest snapshot | a merge with a neighbour would expire the neighbour's snapshots too |
| an *emptying* in the layout, which no replica may pass | chosen. No file format changes, and a replica's epoch says which side it is on |

Three things were not plain at first.

- A node applies a delivery before it reads the layout's changes in it, and a replica that catches up gets no changes at all. So the emptying is a gap in the
  delivery, and a node must know of it before it catches up past it, as for a new column.
- Dropping every older replica that overlaps the keys would lose data. An emptied replica that is merged with a neighbour can be saved as of an earlier epoch, on all
  three holders. So only the emptied keys are cut out.
- The loss is by keys, not ranges: after a merge, an old disk may have half of a range.

The system test found two more. A save that waited for a lost range was told to ask for a longer timeout. A job at an older snapshot tried one holder after another
for its ten minutes, since only the retention epoch made a holder's `SnapshotExpired` final. A save that read the table before an emptying among its keys is
refused as well, since the deletes that it must not undo went with the replicas.

**What it refuses.** A silent node must be named with `--gone`. A drain does not count, since that says to move the data, not that it is gone. Every node that was
asked is a witness, so one that restarts before the command commits, perhaps on its old disk, voids it. A lost chunk can stop replicas that have all their older
records, even in a whole table, so those need `--discard-older`. Skipping just that chunk was rejected: it would leave part of a batch, and bring deleted records back.

**Left open.** A write is still acknowledged between a holder's empty start and the leader's next word, about a second. Emptyings are never pruned.

**Costs.** The log's state has format 3. A healthy cluster sends no new message; a heartbeat's answer has one more, empty, list. Not timed.

**Tests.** `tests/ingest/lost_range_test.cpp`, in the simulator with and without relays, and `tests/system/test_lost_ranges.py`.
