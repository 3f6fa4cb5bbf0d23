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
random accounts took 1 to 6 µs each, 200 records of two columns included. Bit packing was not tried.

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
