# wrong-1907: An ignored lookup of an unhashable object did not raise

**Found by** an independent tester (a model), from a lead in wrong-1752.

**How it showed.** `before = counts[Route(...)]`, with a dataclass that has no hash and a result that is never read, gave an answer in place of `TypeError`.

**Cause.** The prover listed what has no hash, and the list lacked the job's own objects. Two other places had lists of their own. That for lazy dicts lacked signalling NaNs, and all lacked slices.

**Fix.** One `Heap::is_hashable`, which lists what surely has a hash.

**Test.** `test_an_object_without_a_hash_raises_though_the_result_is_not_used`. Nine of its twelve cases fail on 0.6. Two jobs that aimed at the gap in lazy dicts were right on 0.6 too.
