# wrong-2290: A DuckDB join was stored with its columns shifted

**Found by** an independent tester (a model).

**How it showed.** `a.join(b, "id")` loaded with b's key in b's first column, and each later one had its neighbour's values. No release has it.

**Cause.** The fix of [wrong-1940](wrong-1940-frames-were-changed-on-the-way-in.md) projected by position. DuckDB binds positions to the FROM clause, which has a join's key twice, and to tables as they are now.

**Fix.** The relation is first projected whole, and its columns are then chosen by name. Two names that differ only in case are refused, as DuckDB would rename one.

**Tests.** `test_a_join_keeps_its_columns_apart` and the next in `tests/system/test_foreign_frames.py`.
