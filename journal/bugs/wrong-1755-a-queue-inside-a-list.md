# wrong-1755: A loop over a deque inside a list raised that it had changed

**Found by** an independent tester (a model).

**How it showed.** `for k in box[0]: for t in txns: ...` raised `deque mutated during iteration`, where the inner loop might have changed that deque and did not. So did an `OrderedDict`.

**Cause.** A pass refills the state that it carries. It looked for a live iterator over the variable's own object, but not over what that holds.

**Fix.** It also looks for one over any deque or `OrderedDict` inside that has a second holder. Such a loop runs sequentially, as it does for a plain variable.

**Test.** `test_an_outer_loop_over_a_queue_that_is_inside_a_list` in `tests/differential/test_iterators.py`.

**Cost.** One more walk over a carried variable whose elements have other holders. It was not timed.
