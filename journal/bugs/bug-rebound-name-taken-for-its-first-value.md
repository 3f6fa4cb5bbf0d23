# A name that is assigned later was taken for its first value

**Found by** an independent tester (a model), reading the code.

**How it showed.** With `pick=heapq.nlargest` as a parameter and `pick = heapq.nsmallest` after the loop, the pass kept only the largest rows. `sorted(..., reverse=(k := 4) > 1)[:k]`
gave as many items as the old `k`.

**Cause.** A local counted as fixed if it had one assignment, but a parameter's own binding was not counted. Globals were not tested at all. The slice's bound was read before
the call's arguments.

**Fix.** A name is known only if it is bound once, outside any loop and inner function, or is a global that no function declares. A bound that the call assigns is not read early.

**Test.** `tests/differential/language/near/names.txt`.
