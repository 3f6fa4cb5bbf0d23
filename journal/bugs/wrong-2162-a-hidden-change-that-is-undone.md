# wrong-2162: A hidden change to a cached function's table is missed if it is undone

**Found by** a developer (a model), while fixing [wrong-1903](wrong-1903-dropped-caches.md).

**How it showed.** After a split loop, a job changes a cached function's table in a way that the source hides, calls the function, and undoes the change. CPython gives the loop's entry, and the cluster computes anew.

**Cause.** What the function stands on is compared at every pass and at the job's end, but at the driver's calls only while that is cheap. A table of 100,000 items is too large for any of them.

**Fix.** Open. Comparing at each call would make a loop in the driver as slow as the table is large. Untried: compare at each miss, and start again with the cache kept once that has cost too much.

**Test.** `test_a_large_table_is_changed_for_one_call_under_no_name`, as an expected failure.
