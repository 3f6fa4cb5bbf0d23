# A total that a handler or a sort key added to was lost

Found by an independent tester (a model). A function from a dict of handlers added to a `nonlocal` or `global` number, and changed a `Counter`. The number stayed
as it was before the loop. Sort keys, bound methods and special methods did the same, and one that only read a variable of the loop saw its first value.
Release 0.2 had it.

Such a call is logged, and the driver replays it on copies of the variables, which it writes back after the pass. But in the driver a function value is the job's
own function, which uses the real variable.

`rebound_under_live_calls` in `analysis/plan.cpp` finds the variables that the loop rebinds and such a call uses. If one is logged, the loop runs sequentially, and
the receipt says why. The replay was not made to share the real variables, since folds work on the same copies.

Cost: these loops were partly parallel, and are now sequential. Calls by name, and lambdas that the loop makes, are planned as before. It was not timed.

Tests: the cases from `handler_that_adds_to_a_nonlocal_total` to `handler_that_is_a_bound_method`, in `language/exactness.txt`.
