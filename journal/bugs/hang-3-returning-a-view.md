# Returning a view of a large dict crashed

**Found by** an independent tester (a model), reading the code.

**How it showed.** `return d.items()` was a segmentation fault once `d` was held.

**Cause.** The code that streams a held result took a view for the collection itself.

**Fix.** A view is filled first, and then fares as that of a small dict does.

**Test.** `test_a_view_of_a_held_dict_is_returned_like_that_of_a_small_one`.

**Cost.** None.
