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
