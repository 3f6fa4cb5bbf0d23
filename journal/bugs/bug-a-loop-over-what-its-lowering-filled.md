# A loop over a held collection that was also inside another variable crashed the driver

**Found by** an independent tester (a model), with two new seeds of the random walks.

**How it showed.** With `box = [frontier]`, a loop over the held `frontier` that named `box` ended in a segmentation fault, at one place for a list or dict, another for a set and a third for a lazy collection.

**Cause.** Reading `box` for the lowering brings the collection to the driver. Whether the loop's source was still held was asked only before the lowering.

**Fix.** It is asked again afterwards, and the loop then goes through the real collection.

**Two more** came from the tester's generator for the kind. A dict that the loop only looked into was filled in the same way, after it had been described as held, so the lowering now starts again.
And a loop over a call with no arguments, as in `for k in wanted(): d.get(k)`, took the last of those arguments for its name.

**Test.** `test_a_loop_that_also_reaches_its_collection_through_another` and the two after it, in `tests/differential/test_held.py`.

**Cost.** None.
