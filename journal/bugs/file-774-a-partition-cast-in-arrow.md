# file-774: A partition that was cast in Arrow gets its earlier type

**Found by** an independent tester (a model), with [file-771](file-771-more-stale-pandas-types.md). It came with the fix of [file-202](file-202-partition-values.md).

**How it showed.** A frame's texts `9` and `10` were cast to numbers in Arrow, and became the partition. They loaded as text, in silence. 0.4 gave numbers, but did so for postal codes that were never cast too.

**Cause.** Arrow keeps what pandas recorded of the column, and leaves the column's own type out of the files.

**Open, and no reader can fix it.** With pyarrow 25.0 and pandas 3.0, the folders' names and the files' bytes equal those that `to_parquet` writes for the frame that was not cast. So one of the two gets another type, or both are refused.

| option | why not |
|---|---|
| go by the names, as 0.4 did | it changes the ordinary frame's text on a guess, against what the files say |
| refuse when names and record differ | it refuses that frame, which loads rightly |
| tell the writers apart | pandas writes through Arrow, and the bytes are the same |

**What changed.** It is no longer silent. When a new column takes a recorded type, and the names alone look like an `int`, a `bool` or a `float` instead, a note says so and gives the `types=` to use.
A cast to text gets no note, as every number could be one, and nor does one between floats and decimals. Both keep the recorded type.

**Tests.** In `test_partitions.py`, `test_text_that_arrow_cast_to_numbers_does_not_load_as_text` is an expected failure, and `test_a_partition_that_may_have_been_cast_gets_a_note` checks the note.

**Cost.** Postal codes that were never cast get the note too, unless `types=` names their column. Untimed.
