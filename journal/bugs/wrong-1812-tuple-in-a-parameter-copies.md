# wrong-1812: `tuple` in a parameter copies a large tuple

**Found by** an independent tester (a model), who changed the written cases at random.

**How it showed.** For a tuple that stays in the cluster, `convert(tuple, sizes) is sizes` is False, where CPython gives the same object. So is `[tuple][0](sizes) is sizes`. The items are right, and so is `tuple(sizes) is sizes`.

**Cause.** Such a tuple is [a view](../what-the-driver-does-with-large-collections.md). The call gives the real tuple behind it, and `is` then compares that with the view.

**Fix.** `is` takes a view that has been made real for the object that was made.

**Test.** `test_large_tuple_through_a_parameter_that_is_tuple`.
