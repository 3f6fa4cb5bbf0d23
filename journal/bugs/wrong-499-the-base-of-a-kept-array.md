# wrong-499: A slice that a loop keeps has no base

**Found by** an independent tester (a model).

**How it showed.** `kept[-1].base is None` was true for slices that a split loop had kept. A sent array of over 16 MiB did not own its memory.

**Cause.** A piece sends a contiguous view as a copy, and pickle makes a large array a view of its bytes.

**Fix.** Once a kept array has reached the driver, `base`, `flags`, `resize` and `__sizeof__` are tripwires. Looking for the word `base` would also have hit columns of that name. A large array now follows its pickle, and is copied from there.

A small view of a large sent array stayed open at first, since always sending its base would refuse jobs that work. It now arrives as [a view of its own items](wrong-701-arrays-lost-their-layout.md), so its flags are right. The base is sent if the
job's code reads `base`, `strides` or the like (`could_see_bases`). A variable of that name, `self.base` and a column of the job's own loop do not count. What remains is [wrong-702](wrong-702-a-view-without-its-base.md).

**Test.** `test_an_array_that_a_loop_keeps_has_its_base`, `test_large_arrays_that_are_sent_own_their_memory`, `test_a_small_view_has_its_large_base`, and `tests/client/test_array_memory.py`.

**Cost.** A job that trips runs again, as plain Python. One that reads another object's `base` sends its views' bases needlessly, and is refused if they pass the limit on values.
