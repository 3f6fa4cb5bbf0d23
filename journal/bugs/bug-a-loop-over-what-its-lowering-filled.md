# A loop over a held collection that was also inside another variable crashed the driver

**Found by** an independent tester (a model), with two new seeds of the random walks.

**How it showed.** With `box = [frontier]`, a loop over the held `frontier` that named `box` ended in a segmentation fault, at one place for a list or dict, another for a set and a third for a lazy collection.

**Cause.** Reading `box` for the lowering brings the collection to the driver. Whether the loop's source was still held was asked only before the lowering.

**Fix.** It is asked again afterwards, and the loop then goes through the real collection.

**Test.** `test_a_loop_that_also_reaches_its_collection_through_another` in `tests/differential/test_held.py`.

**Cost.** None.
