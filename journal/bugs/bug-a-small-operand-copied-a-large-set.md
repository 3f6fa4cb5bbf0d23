# `left -= {key}` copied the whole set for each record

Found by an independent tester (a model). Release 0.2 had it.

**How it showed.** A loop with `-=` or `^=` on a set of 25,000 passed a timeout of 30 s on 100,000 records, which CPython runs in under a second. `large.isdisjoint(few)` took 26 s.

**Cause.** Native code listed the members that stay, emptied the set and added them again. `isdisjoint` and `issubset` went through their left operand, whatever its size.

**Fix** (`codegen/machine/operations/sets.cpp`). They go through the small operand, as CPython does. The set's order counts as unknown afterwards, as before.

**Test.** `test_a_small_operand_does_not_copy_a_large_set` counts what the loop allocates: 1.4 to 12 GB before, and under 10 MB now. **Cost.** None.
