# A get copied all of a leaf's text

**Problem.** A scan of a [delta](../deltas.md) copies its leaf's own texts into the batch's dictionary. Wide text was kept out only as a delta was made, and by a limit of 64 KiB on
a field. So a delta that began with short texts took wide ones until it was full, and its room grows with its range. Gets are read from deltas too, on the node's thread, with no memory reserved.

With 1.5 million records, one job, and then 1,000 neighbouring records of 60 kB, each `get` of the last one copied 60 MB and took 57 to 104 ms. The event loop was held for 99 ms, where tests
allow 50. Without deltas it took 1 to 2 ms. The answers were right.

| option | |
|---|---|
| copy only the entries that the wanted rows use | mends gets, but a page or a piece still copies the whole leaf unreserved |
| split leaves by their bytes too | keeps the delta, but it is not meant for wide text, whose scans gain little |
| **end a delta once one leaf's own texts pass 4 MiB** | chosen. It bounds every reader, and a range with such text is read from its layers, as if it had been wide from the start |

The limit is the size up to which a block is read on the node's thread. Keeping the count costs an addition for each new entry.

**Test.** `DeltaTest.ReadingOneRecordCopiesLittleThoughTextsHaveGrownWide`, which failed before.
