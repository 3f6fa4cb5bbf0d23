# wrong-499: A slice that a loop keeps has no base

**Found by** an independent tester (a model).

**How it showed.** `kept[-1].base is None` was true for slices that a split loop had kept. A sent array of over 16 MiB did not own its memory.

**Cause.** A piece sends a contiguous view as a copy, and pickle makes a large array a view of its bytes.

**Fix.** Once a kept array has reached the driver, `base`, `flags`, `resize` and `__sizeof__` are tripwires. Looking for the word `base` would also have hit columns of that name. A large array now follows its pickle, and is copied from there.

Still open: a small view of a large sent array. Sending its base could pass the limit on parameters, which would refuse jobs that work.

**Test.** `test_an_array_that_a_loop_keeps_has_its_base` and `test_large_arrays_that_are_sent_own_their_memory`. `test_a_small_view_has_its_large_base` is an expected failure.

**Cost.** A job that trips runs again, as plain Python.
