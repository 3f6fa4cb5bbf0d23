# hang-744: A range could not split while it waited for a drain

A model found it in the planner, after `test_ten_thousand_chunks…` had [missed its split](../weakened-tests.md) on a very busy machine.

**Cause.** A range that waited its turn for a repair was not split. A drain, or a move to a third domain, is planned as a repair, and can take hours, or wait for good for a fitting node. Meanwhile a hot range grew past `range_bytes`.
The first guess, that the copies used up the slots for actions, was wrong: they take only a few.

**Fix.** A waiting range that has all its copies may split. One that lacks a copy is still repaired first.

**Cost.** A drain may have more and smaller ranges to move.

**Test.** `Plan.ARangeThatWaitsToMoveSplitsUnlessItLacksACopy`. With the fix undone it fails: no range of the draining node splits.
