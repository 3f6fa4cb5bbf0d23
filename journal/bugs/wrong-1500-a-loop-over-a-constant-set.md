# wrong-1500: A loop over a constant set went in another order

Found by an independent tester (a model).

**How it showed.** `for v in {32, 8, 0, 16, 64, 128}: out.append(v)` gave the members in another order than CPython's.

**Cause.** CPython turns a constant set that a loop goes through into a frozenset, which has another layout. It does not if the set is an argument, and a loop that might look into a large collection had a hook around its items.

**Fix.** A set that is written out gets no hook. It is too small to be worth a pass.

**Test.** `test_a_loop_over_a_constant_set_keeps_cpythons_order` in `tests/differential/test_shared_code.py`.
