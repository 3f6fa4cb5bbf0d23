# A sorted Arrow table that was passed on got its frame's keys

**Found by** an independent tester (a model), reading the fix of [file-6](file-6-columns-lost-or-split.md).

**How it showed.** A table with a named `RangeIndex` was refused after `sort_by`, but loaded with each record under another's key after `pyarrow.table(t)`, a stream or `set_column`.

**Cause.** Numbers in memory that Arrow does not own were taken for the frame's own. All that comes through Arrow's C interface is such, and so is an array made from a Series.

**Fix.** That sign no longer counts if a living frame with that index has one of the columns in another order, or if the table's text is in such memory too. A frame that does lend the table its memory still vouches for it.

**Still open.** A table of only numbers that was sorted and passed on, and whose frame is gone, is like one that was just made from a frame. Refusing both was tried before, and refused `Table.from_pandas(make_frame())`.
So is a table with text once its numbers have come back from pandas. And if the only living frame was made from a sorted table of text, the two share their memory just as if the table had been made from the frame.
A developer (a model) tried six kinds of column, passed on in seven ways: wherever a sorted table loaded, nothing showed which of the two came first, so a fix would refuse `Table.from_pandas(frame)` itself.
A Parquet file that was written from a sorted table states the range as its index, and pandas reads it so too. Nothing in it differs from the file of a frame in that order.

**Tests.** The last four of `tests/system/test_frames.py`. **Cost.** Such a table now takes a search of the client's objects for frames, as one of only text did.
