# Trimming past a minority

**Problem.** The trim waited for every holder, and at `max_untrimmed_bytes` every write was refused. Three mechanisms got round a dead holder: parking its ranges (if they were at most a third),
taking it out of each range when "pressed", and replacing it. Each cost a command or a repacking for each range, and none knew a slow node from a sound one. So a lost zone
([hang-1031](bugs/hang-1031-a-minority-stopped-all-writes.md)) or one slow node stopped all writes. [An earlier entry](trimming.md) had rejected passing a holder, as that "would break the rule that every holder can catch up".
But a node that starts on an old disk already breaks that rule, and mends itself by copying. Only the counting of copies relied on it.

## What the log records

These were reasoned, not built.

| option | verdict |
|---|---|
| Nothing: the planner passes silent holders (an 8-line prototype) | the balancer could then drop a sound holder beside an outdated one, and leave one copy. A new leader would wait for the dead again |
| One command that takes a node out of all its ranges | 400,000 ranges of 150 bytes to 8,000 nodes, and as many moves when the zone is back. The sets of holders are forgotten |
| A mark on each copy | the same size |
| **A mark on each node** | 2,667 entries for a zone. It returns with no command at all, as each node copies its own ranges |

A mark on a node is coarse: one damaged range would spoil all its other copies. So the mark only decides what *counts* (for `status`, `can-stop` and removing a holder). How far the trim may go is worked out for each range, from the reports.
Two marked nodes that share a range therefore stop nothing, if one of them has that range.

That would be a walk over all ranges twice a second for as long as a zone is away. The layout now counts ranges by their set of holders, of which there are about as many as nodes, and only sets with two laggards are opened.

Two races needed a rule in the log. A holder may be removed between a trim's plan and its commit, so the trim is refused if a changed range has two holders and one is being passed. And word that a node has caught up may come after it was left behind again, so it counts only if its layout had the mark.

## Who is slow

Being passed costs a node all its ranges, so it should happen late, and not to a node that is merely the last of an overloaded cluster. A node is measured against the median holder: it must lack what that had synced five heartbeats ago,
and passing it must free a quarter of the quota. The times count from when nodes were told to sync at once; otherwise `flush_interval` is added, since sound nodes are that far apart.

## Coming back

A copy must catch up from intake chunks, so a trim that follows the majority outdates every copy that takes longer than a flush. My first thought was to keep half the quota while any node is behind. That makes all nodes flush every second for hours.
Instead a marked node reports the epoch of each copy on its way, and the trim waits for those as for any holder, until it is urgent again.

The balancer would have replaced every holder that lacked a copy for a minute, and so copied a returning zone twice. A node now has a minute from the last copy that it mended.

A test of this first failed with 43 copies for 8 ranges. I blamed a copy that is in use before its first sync, which does report epoch 0 and is now left out. The count stayed at 43: the test's disk took longer to sync than its quota took to fill, and such a node can never catch up.

## A zone

A zone that is silent is more likely cut off than destroyed, and the other two would have to take half as much again. So its ranges wait for `replace_zone_after`. Only that holder is excused: a range that loses another is repaired at once, and the log's seats move as before.
A failure domain counts as a zone from eight nodes and a tenth of the cluster, because by default every machine is a domain.

## Figures

`simulate_scale 255 load lose-zone --domains 3 --ranges-per-node 50 --range-bytes 4096 --keep-ranges --max-untrimmed-bytes 16000000 --seconds 150 --slowness 0.1 --jobs 1 --batches 100 --batch-bytes 16000 --longest-phase 400 --longest-wait 200`, one seed.
It takes 19 minutes of processor time and 5 GB. It was not run on more nodes.

| | writes | jobs | afterwards |
|---|---|---|---|
| before | stopped at the quota; the run failed when one had waited for 60 s | | |
| now | all 16,083 taken: p50 13 ms, p99 91 ms, longest 1.7 s, as the zone came back | all 140 exact; longest 0.8 s | all 13,005 ranges whole within 12 s, each copied once |

There were also 2,983 moves. I took them for repairs that should have waited, but 48 nodes make 217 with an outage of a minute and 229 with none: they even out the load's ranges.

## What went

Parking of ranges that have their majority, and all that the balancer did when "pressed": dropping holders, ending a maintenance early, and a shorter patience. Parking stays for ranges without a majority, whose writes have no other two copies.

## Not done

A node that is back copies whole ranges, though it lacks only the newest writes. Segments differ from node to node, so a difference would have to be read by epoch, and deletes are kept only for `snapshot_retention`.

## The rules as of 0.6

| what | goes when |
|---|---|
| intake chunk | the **trim epoch** passes it. That needs every holder of every range that is not left behind to have synced it, which they do every `flush_interval`, or sooner under pressure |
| orphan (never committed) | the trim epoch passes its expiry, `chunk_expiry_epochs` after it was sealed. Or after `orphan_after` its holder has the log **disown** it, and finds that the log does not have it |
| old version of a record | the **retention epoch** passes its successor. That trails the log by `snapshot_retention`, and stops at the leases of those who may read the table. The layout lists the tables for which it is behind the cluster's. A version that a tag sees stays |
| lease | its node has not renewed it for `snapshot_retention`. A node takes one, for each user's oldest snapshot, once a job has run for a quarter of that. If a tag keeps the snapshot of all the user's tables, the lease only names it. A tag that is read stays, unlisted, even if it is removed |
| load's parts | its epoch is trimmed, it is abandoned, or it stages nothing for `load_timeout` |

The trim waits for every holder as long as it can, since one that it passes must copy its ranges again (`cluster/trim_plan.h`). It then **leaves behind** a node that:

| is | when |
|---|---|
| silent for `rehome_after`, or that much longer in syncing than the median holder | chunks and parts of loads take three quarters of `max_untrimmed_bytes`, or their descriptions 1/64 of the leader's memory; changes to the layout take 1/16, or one has to wait; a table has 192 untrimmed expiries; a purge waits |
| five heartbeats later than the median holder in syncing the oldest quarter | chunks take three quarters of `max_untrimmed_bytes` |
| heard by the leader, but by under half of the peers that it pings | that has lasted for `rehome_after` |

The `Trim` command marks such nodes in the layout. They keep their ranges, and get no new ones. The trim still waits for a majority of each range's holders, on two machines and in two
domains if two are up. A marked node's copies count neither for `status` and `can-stop`, nor when a holder is removed. A replica below the trim epoch answers no newer snapshot and vouches for no write.
Its node copies the range from a peer, with no command, and the trim waits for copies that are on their way. The mark goes once the node has synced all its ranges.

Once half of `max_untrimmed_bytes` is in use, or the trim is as urgent as above, ranges without a majority that is whole and keeps up are **parked**. The leader repacks their slices into chunks of their own, table by table, and trims the
rest. Their replicas catch up from those. A replica that waits for a chunk counts as a lost copy. A chunk that cannot be fetched is parked
as it is, so while anything is parked a holder asks the log before it drops a chunk. If it has several tables, the leader divides it later, so that it holds up no purge.
