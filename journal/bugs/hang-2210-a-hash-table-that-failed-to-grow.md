# hang-2210: A hash table that had failed to grow freed a wild pointer

**Found by** the test for [wrong-1913](wrong-1913-an-engine-went-on-after-a-failed-allocation.md), in its first run.

**How it showed.** `free(): invalid pointer`, while a piece with a regular expression or a set of texts was unwinding from `bad_alloc`. A job would get `Internal: crashed` in place of a smaller piece.

**Cause.** Abseil's tables set their new capacity before they allocate, and promise nothing after an exception. So even destroying one is unsafe, which "never use it again" does not cover.

**Fix.** Code that runs in drivers and workers uses Boost's flat tables, through `base/hash_tables.h`. `TextSet` needs Abseil's prefetching, so it gets all its room in the constructor, and never grows. A node ends at a failed allocation, so its tables stay.

**Test.** The cases `searches` and `patterns` of `test_failed_allocations.py`.
