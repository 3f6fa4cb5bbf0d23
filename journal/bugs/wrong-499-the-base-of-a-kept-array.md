# wrong-499: A slice that a loop keeps has no base

**Found by** an independent tester (a model). It is open.

**How it showed.** `kept[-1].base is None` was true for slices that a split loop had kept.

**Cause.** A piece sends a contiguous view as a copy, without the array that it is part of.

**Not tried.** Sending that array too would cost its size for each slice. Running such loops in order if the job says `base` would also hit every job with a column of that name.

**Test.** `test_a_slice_that_a_loop_keeps_has_its_base`, an expected failure.
