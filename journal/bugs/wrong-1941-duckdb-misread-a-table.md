# wrong-1941: DuckDB read amounts ten times off, and mixed snapshots

**Found by** an independent tester (a model).

**How it showed.** After a write with one more decimal place, a prepared statement failed once and then gave 106.25 for 10.625. Two threads got such sums with no error. A query that named the table twice gave totals that no snapshot had, 39 times of 100. A decimal of over 38 digits made Polars panic.

**Cause.** Each call for a stream read the newest snapshot, and measured the decimals anew. DuckDB asks once for the schema and again for each scan, whose schema it does not look at. The guard kept only the last call's types.

**Fix.** `c_stream.py` sees which schemas a reader still keeps, and gives every stream their types meanwhile. The scans of a running plan share a snapshot. A scan that may be for several readers fails if they need different records. See [the design](../one-snapshot-for-a-foreign-query.md), and what stays open as wrong-2200.

**Tests.** `tests/system/test_foreign_readers.py`, which writes before each stream is opened, and so needs no race.
