# wrong-1501: A `zip` that had ended took no more from its first side

**Found by** an independent tester (a model). Release 0.5 has it.

**What happened.** With `both = zip(it, short)`, a second loop over `both` takes one more item from `it` in CPython, and drops it. In native code it took none, so a later `next(it)` was one item behind.

**Cause.** The machine marked every iterator as ended at its first end. CPython's `zip` and `enumerate` keep no such mark, and ask their sources again.

**Fix.** Those two are never marked. The machine's other iterators do stay ended in CPython: those of containers, `islice` and `pairwise` drop their source.

**Test.** `NativeState.AZipThatHasEndedAsksItsFirstSideAgain` has all four that wrap another. `zip` and `enumerate` failed before the fix.
