# wrong-1754: A frozenset in an unrolled table came back in another order

**Found by** an independent tester (a model).

**How it showed.** After `for name, codes in GROUPS.items(): out.append(codes)` in a loop's body, `repr` or `list` of a frozenset in `out` had another order than CPython's.

**Cause.** The specialiser gave each immutable part of a table a variable of its own, and the driver built that anew. A frozenset's order depends on how it was made.

**Fix.** A frozenset is reached through its table. One that no subscript leads to, as in a key, keeps the loop from being unrolled. A copy still serves `in`.

The same report had two small ones, also fixed: `field(repr=[])` ended in an internal error, and `t.append(1 // 0)` on a record raised the argument's error first.

**Test.** `test_a_frozenset_in_an_unrolled_table_keeps_its_order` in `tests/differential/test_specialising.py`.

**Cost.** A lookup for each other use of such a set. It was not timed.
