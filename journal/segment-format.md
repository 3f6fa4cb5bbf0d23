# What a segment holds, and how

## Every version carries its epoch

**Problem.** A client may read at any snapshot since the retention epoch, such as the one that its own
write returned. A segment that covers epochs (m, n] must then be readable at epochs in between.

The first design kept compaction's inputs for as long as a snapshot needed them. But the smallest
input already spans many epochs, and with two minutes of retention nearly every input would be kept.
So each row has its epoch, and overwritten versions stay until the retention epoch passes them. Once it
has, the bottom layer sets their epochs to 0, which packs to nothing, and a block with no newer or dead
row is read as one run. This was reasoned, not measured.

## Whole bytes, not bit packing

Integers are stored as their distance from the block's least, in 0, 1, 2, 4 or 8 bytes. Bit packing
would save up to half on some columns, but any row of a whole-byte column can be read in place, so a
binary search on the key decodes nothing. That is what makes a scan cheap to start anywhere: 1,000
random accounts took 1 to 5 µs each, 200 records of two columns included, before checksums. Bit packing was not tried.

## zstd for wide text

The `raw` column is 518 of a record's 630 bytes. One block of it, best of 30, for each record:

| codec | bytes | compress | decompress |
|---|--:|--:|--:|
| lz4 | 133 | 248 ns | 20 ns |
| zstd, level -1 | 130 | 320 ns | 29 ns |
| zstd, level 1 | 67 | 440 ns | 81 ns |
| zstd, level 3 | 71 | 1,262 ns | 135 ns |

Level 1 makes the whole record 125 bytes, against about 190 with lz4. The column is rarely read, and a
node holds three copies' worth, so size won. The price is a point read of a whole record, which
decompresses its block: about 0.3 ms.

## Checksums on every scan

The plan was to check each column block once for each process, on the guess that checking it on every
scan would be too slow. That leaves a hole: a file is mapped, so damage after the first scan shows in the
mapping, and a worker would return a wrong answer until the next scrub.

The guess was wrong for scans. They wait for memory, and the checksum loads the block into the cache for
the decoder. Two runs of each, side by side, on 3 million records, with XXH3's AVX-512 version:

| written since the load | checked | 2 columns, ns | 5 columns, ns | one account, µs |
|---|---|--:|--:|--:|
| none | once | 1.22, 1.28 | 2.07, 2.27 | 0.7, 0.8 |
| none | always | 1.59, 1.54 | 2.68, 2.10 | 5.1, 4.8 |
| 0.1% | once | 2.05, 2.06 | 3.32, 3.32 | 1.6, 1.6 |
| 0.1% | always | 1.91, 1.82 | 3.22, 3.40 | 6.5, 6.7 |

A clean scan pays up to 0.3 ns and a live one nothing. A read of one account pays 4 to 5 µs, as it
checks whole blocks of the key columns too. Every scan now checks. Smaller checksum units would win back
the point reads.

## One manifest for a node

A manifest for each replica makes a split two new files and a removal, with a crash possible between
them, and makes advancing the synced epoch one sync for each replica. With one file both are a single
atomic write. The price is that the file grows with the number of replicas, and that damage to it loses
every copy on the node. That is the same as losing the disk, which the cluster must survive anyway.

## What ingest costs

Three nodes taking 100,000 records a second into a table of 4 million used 49 µs of processor time a
record, or 16 µs a copy, on a machine with a load average of 46. The profile was 19% `memmove`, 21%
zstd, 9% checksums and 22% kernel: the cost of rewriting `raw` each time that its record is merged.
`storage_bench` counts 13.8 bytes written for each byte flushed, and merges in memory come on top.

Two copies of wide text were then removed, as was most of the hashing of text that turns out to be
unique. The real remedy is not to rewrite wide columns with the narrow ones, by keeping them in files of
their own that merges only point into. That is not built. At 250 records a second for each node the
cost does not show.

## The rules as of 0.6

| what | found | then |
|---|---|---|
| a failed checksum or a bad sector in a segment | by a read, or the scrub | the replica counts as missing, and is copied from a peer |
| a segment file that was removed or replaced under a running node | within 10 s, or by the scrub if its size is the same | it is written again from the node's mapping |
| a manifest that was removed, damaged or replaced under a running node | within 10 s | it is written again. A sound one that the node did not write is first renamed `manifest-unread`, and its replicas are used |
| the same for `commit-log` | within 10 s if its size is wrong | it is written again, as it is at each scrub |
| an intake file that was removed or damaged under a running node | within 10 s if it is too short, or by the scrub | its chunks are copied from their other holders |
| an intake file that is missing at a start | when its chunks are asked for | they are copied from their other holders, and the file is read within 10 s if it comes back |
| a segment that is missing at a start | at once | its replica counts as missing |
| a manifest that is missing or damaged at a start | at once | its copy is used; without that, all replicas count as missing. One that is damaged or cannot be read is renamed `manifest-unread`. If the next cannot be read either while that is kept, the node waits until it can |
| a part of a load that is missing, damaged or unreadable at a start | at once, or when it is asked for | it is fetched from another holder, and the file is read within 10 s if it comes back |
| a bad header or sector in an intake file, or one that is cut short | at a start | the chunks around it are kept, and the file is read again every 10 s |
| a folder that cannot be listed in full, a link to a volume that is away, or a volume at `intake/` or `segments/` that is not yet mounted | at a start | the node says why, and waits. To do without that volume, remove `intake-is-a-volume` or `segments-is-a-volume` |
| a node's folder that is moved, removed or unmounted under it, or a volume at `intake/` or `segments/` that is unmounted | at once | the node writes and removes nothing until the same folder is back, or it is restarted |

What looks like damage may be a disk that is away for a while. So until a peer has supplied a copy, the node checks those files again every 10 s and at each start, and goes on from them if they pass.

No file goes while a range lacks what it holds. A start removes no segment, since it cannot yet tell which ranges lack what.

| file | goes once |
|---|---|
| a replica's segment | a saved manifest has its successor, or the log has given a range that it served to other nodes |
| a replica of other nodes' keys, as on an old disk or one from another address | most of their holders say that they have all that it has. Until then they may copy it |
| the segments of a damaged or outdated replica | every range that it overlaps has a replica here with all that it had synced. If the damage is in a part of a load, an incomplete one will do, as the sound part needs that file's place |
| the segments of a replica that lacks one, and any that no replica names | the node has caught up on their keys, or most of their holders have. If those cannot be read, it must lack nothing |
| `manifest-unread`, and `-2` and so on if there are more | it has been read, or the node lacks nothing |
| a part of a load, or a file that cannot be read and may be one | the log no longer lists it, whichever replicas have taken it. One that never was in the log waits for `orphan_after` |
| a segment that was never finished (`.partial~`) | the node starts, or next lists its segments |
| an intake file | its chunks are past use. It takes no more once the first is. One from before the start also waits until every write from before the start is trimmed, and nothing is parked |

So after a crash, the half-written output of a merge keeps its room for `orphan_after` (a minute), and other leftovers until 10 s after the node has joined and caught up.

4. Files are merged until each is several times the size of those above it. Before the upper ones pass `compaction_percent` of the
   bottom one, all are rewritten as one. That drops deletes, expired records, and versions
   that no tag, and no snapshot at or above the retention epoch, can see. Each replica draws its own threshold, up to that setting, so that they take turns.
5. Above `compaction_bytes_per_second` a node compacts only to keep few layers above the bottom, and
   those no larger than it. It catches up when writes slow down. A replica whose upper records are mostly in solid blocks is always compacted in that way, until the rest pass `compaction_percent`.

Split and merge only change the manifest: the new replicas use the old files, clipped to their keys.
A file is rewritten early if a replica uses little of it, or much of it is dead. A
bulk load's segments are written before their epoch is known, and become layers as they are. Staging one writes no manifest: a start takes back those that it finds.

A merge holds one block of each input, and writes its output in pieces of half the write buffer. It takes at most 256 layers, whose largest blocks
together fit in that size too (at least 32 MiB), unless they are only two. A flush takes its layers within the same bounds.

Compactions get a tenth of a core that jobs want, and all of an idle one. They go ahead of jobs once a replica is far behind,
or when a flush might wait for their memory.
