# Small changes to a large set copied it each time

**Found by** an independent tester (a model), reading the code.

**How it showed.** Textbook connected components, with `unvisited -= ring`, timed out on 300,000 records.

**Cause.** Each `-=`, `|=` or `update` with a set of the driver's was a pass that wrote the whole set anew.

**Fix.** After four such passes the set is brought to the driver, if it fits there. One that does not fit still takes a pass for each change.

**Tests.** `test_small_changes_to_a_large_set_do_not_each_make_a_pass`. `tests/system/test_held_collections.py` has the set that does not fit as an expected failure: 12 changes
make 12 passes.

**Cost.** A set that gets over four such changes takes the driver's memory.

**Tried.** Keeping the members in the overlay would give another order, since CPython resizes a set otherwise for these operators than for `add` and
`discard`.
