# Small changes to a large set copied it each time

**Found by** an independent tester (a model), reading the code.

**How it showed.** Textbook connected components, with `unvisited -= ring`, timed out on 300,000 records.

**Cause.** Each `-=`, `|=` or `update` with a set of the driver's was a pass that wrote the whole set anew.

**Fix.** After four such passes the set is brought to the driver, if it fits there. For one that does not, the driver fetches the members concerned and notes the change in the overlay, as
for `add` and `discard`. CPython resizes a set otherwise for these operators, so the overlay keeps each operand too, and applies the very operator if the order is ever needed. Once the
driver knows 50,000 members, the next change is a pass again.

**Tests.** `test_small_changes_to_a_large_set_do_not_each_make_a_pass`, and `tests/system/test_held_collections.py`.

**Cost.** A set that fits and gets over four such changes takes the driver's memory. On one node with 64 MiB for the job, 200 changes to a set of 200,000 long texts took 1.3 s, and 39 s in release 0.2.
