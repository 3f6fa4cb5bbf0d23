# wrong-2264: A patch through a module's `__dict__` sees only the leaders

**Found by** an independent tester (a model), as another spelling of [wrong-2170](wrong-2170-a-missing-word-is-taken-for-proof.md).

**How it showed.** After a loop that fills a `Counter`, `heapq.__dict__["nlargest"] = f` made `most_common(3)` call `f`, which saw 3 entries of thousands.

**Cause.** The proof takes `heapq.nlargest` for what it is now. An assignment to a module has a tripwire, but a change to a library module's dict passes it.

**Fix.** The version of that dict is watched, for `heapq`, `collections` and any library module from which the proof has taken a function.

**Test.** `test_a_counter_that_is_patched_for_a_moment_has_all_its_entries` in `tests/system/test_starting_again.py`.
