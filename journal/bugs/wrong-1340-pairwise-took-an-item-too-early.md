# wrong-1340: An inline `pairwise` took its first item too early

**Found by** an independent tester (a model), minutes after [inline iterators](../values-in-registers.md) landed. No release had it.

**What happened.** With an iterator `it`, `zip(it, pairwise(it))` paired other items than CPython does. `zip(it, pairwise([]))` left `it` untouched, where CPython takes one item from it.

**Cause.** To keep the loop's head free of an unbound value, compiled code took `pairwise`'s first item before the loop. That is the same only if `pairwise` is the outermost iterator.

**Fix.** It takes the item in its first turn. No other walk reads its source before its first turn.

**Test.** `NativeState.IteratorsThatOnlyALoopGetsAreNotMade` has both jobs. The second failed before the fix.
