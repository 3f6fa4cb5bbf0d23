# wrong-1940: Polars's and DuckDB's values were changed on the way in

**Found by** an independent tester (a model).

**How it showed.** A Polars column of UUIDs was stored as the objects' addresses. Half of DuckDB's `md5_number()` values were stored negative. A relation from which five rows had been fetched loaded 2,952 of its 5,000. A stream of 575 MiB was held whole in memory, nested columns were refused though `types=` asked for text, and pyarrow 17 ended in its own error.

**Cause.** The client took whatever Arrow's C stream gave. That says how values are laid out, and not whether the library could express them so. No test used either library.

**Fix.** `foreign_frames.py` lists the types of each library whose export is exact, at any depth, and refuses the rest by column and type. 128-bit integers cross as text, and UUID objects become text. A relation is projected anew. Arrow's own extensions are listed too, since `arrow.opaque` had passed for bytes. Nested columns become JSON where every Arrow column is packed, and no longer only for Parquet. A stream is read once, in parts of 32 MiB, into a temporary file.

| for a stream | why not |
|---|---|
| send each part as it comes | a new table needs to know which columns have a None, a large load needs a sample to spread the table, and a repeated hash needs a second reading |
| run a relation again for each of those | `random()`, a sequence or a stream beneath it gives other rows |
| map the file, and use it as one Arrow table | no new kind of source, but all of it comes to count as the client's memory |

**Cost.** A stream of over 64 MiB needs room in `$TMPDIR`. Streams need pyarrow 18.

**Limit.** `frame.to_arrow()` of a Polars column of objects has their addresses already, and nothing marks them.

**Tests.** `tests/system/test_foreign_frames.py`, which also fails if either library has a type that it does not try.
