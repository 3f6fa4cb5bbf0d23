# When intake chunks may go

A chunk is the only durable copy of a write until every replica has flushed it, so trimming early
loses data, and trimming late stops all writes. Unless it says otherwise, this was reasoned, not measured.

## Orphans

A holder keeps a chunk until the trim epoch passes its commit or, if it never heard of one, its expiry.
So a holder never has to know for sure that a chunk was *not* committed. The price was that orphans stayed
on an idle cluster. I considered expiring by trims rather than epochs, which would clear them, but it
doubles the life of every ordinary chunk. Now a holder that has waited a minute has the log disown the
chunk, and then asks whether the log has it. That also clears chunks trimmed while their holder was down.

The simulation's clean-up check had been loosened to three turns, each pushing the log past every expiry.
It is back to one minute, and moves nothing. In 4,000 seeds that found one real stall: on a slow disk 243
reads of chunks, most of them retries, queued on the file being appended to, and held up its appends for
over a minute after the disk had recovered. I first took it for too short a limit. A holder now has four
reads outstanding at most.

A bulk load's parts can wait for an hour, which no epoch count fits. The log records them when they
are staged, and holders ask it which are still needed.

## Two synced copies must still exist at the commit

Writing the simulator's rule for when a second disk may be lost showed a hole: a holder syncs, loses its
disk and rejoins, the cluster looks whole, and only then does a paused intake node commit the chunk. A
commit now names the incarnations that synced, and the log refuses it if one has restarted. It fired
590 times in the first 710 seeds.

## Moves starved the trim epoch

A copy being prepared has to hold trimming back, or its ticket is refused. I had it report the current
trim epoch. With moves back to back that is no progress at all: one seed reached epoch 1,328 with the
trim epoch still at 0. It was worse before a table's first trim, when the new holder skipped the copy,
started empty, and brought a ticket dated at the table's first write. A copy now holds the epoch at
which it began, and a move always copies.

## A range that is wholly down

Its holders cannot sync and cannot be replaced, so within `max_untrimmed_bytes` it would stop every
other range.

| option | why not |
|---|---|
| keep the chunks that overlap it | with scattered keys, that is all of them |
| keep the chunks that really have a record for it | holders would need a reliable list of exceptions to the trim epoch |
| one new object with all of its slices | a second format, and a second path for catching up |

Instead each chunk is replaced by a small twin at the same epoch, with only the stuck keys. Reading the
feed, fetching slices and restoring lost copies work on twins unchanged.

The first rule for "stuck" was that no majority had reported a whole copy. A new leader has no reports,
so under pressure it parked everything: 28,588 parkings in 1,000 seeds. Asking for evidence (long
silence, or a report that the copy is missing) brought that to 733.

## A lost node that holds most ranges

Parking repacks through the leader, so it is used for at most a third of the ranges. In a cluster of up to
eight, one node holds more, and writes stopped until it was replaced: for a minute with no spare node.
Trimming past a dead holder would break the rule that every holder in the layout can catch up. Taking it out of
the layout needs no new rule, as that was already done after a minute. It is now done as soon as the node
counts as lost, if writes are about to wait.
