# file-543: A partition named `None` became missing

**Found by** an independent tester (a model).

**How it showed.** The tiers `None`, `1` and `2` loaded as None, 1 and 2, so two groups became one. 0.4 kept the texts.

**Cause.** The fix of file-202 took such words among numbers for None, whoever had written the folders.

**Fix.** Beside the writer's own name for None, they are text. Otherwise the load asks for `types=`. Files of old DuckDB say who wrote them, and need neither.

**Test.** `tests/system/test_partitions.py`. Its case that expected `NULL` to become None unasked now expects the question, and both answers to it. Three cases fail with the fix undone.

**Cost.** Such folders need `types=` once, for a new table.
