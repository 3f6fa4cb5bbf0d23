# file-774: A partition that was cast in Arrow gets its earlier type

**Found by** an independent tester (a model), with [file-771](file-771-more-stale-pandas-types.md). It came with the fix of [file-202](file-202-partition-values.md).

**How it showed.** A frame's texts `9` and `10` were cast to numbers in Arrow, and became the partition. They loaded as text, in silence. 0.4 gave numbers, but did so for postal codes that were never cast too.

**Cause.** Arrow keeps what pandas recorded of the column, and leaves the column's own type out of the files.

**No reader can tell.** With pyarrow 25.0 and pandas 3.0, the folders' names and the files' bytes equal those that `to_parquet` writes for the frame that was not cast. So one of the two gets another type, or both are refused.

| option | why not |
|---|---|
| go by the names, as 0.4 did | it changes the ordinary frame's text on a guess, against what the files say |
| keep the recorded type, with a note, as 0.5 did | the note comes with a table that is already made, and a script does not read it |
| tell the writers apart | pandas writes through Arrow, and the bytes are the same |

**Fix.** When a new column would take a recorded type, and the names alone look like an `int`, a `bool` or a `float` instead, the load stops and gives both `types=`.
A cast to text is not asked about, as every number could be one, and nor is one between floats and decimals. There the record and the spelling agree, and the value is as it is written.

**Test.** `test_a_partition_that_may_have_been_cast_needs_its_type` in `test_partitions.py`.

**Cost.** Postal codes that were never cast need `types=` once, for the new table. So do floats that are all whole.
