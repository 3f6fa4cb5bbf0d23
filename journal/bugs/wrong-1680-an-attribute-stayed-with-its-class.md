# An entry did not get an attribute that its class has a default for

**Found by** an independent tester (a model). Release 0.5 has it too.

**How it showed.** With `class A: top = 0`, `e.top = max(e.top, x)` on a dict's entries left `vars(e)` without `top` wherever the default won. A later `A.top = -1` showed through.
`if x > e.top: e.top = x` gave the attribute, but too early among the others.

**Cause.** The prover took a read of an attribute for proof that the instance has it. So writing the same value back was no change, and no write after a read was a creation, whose order must be kept.

**Fix.** `may_be_default` says when a read may have found the class's value. Every write of such a slot counts as a creation, and writing it back is not followed. Only sums and plain assignments,
which write on every call, are folds there.

**Test.** `test_an_entry_gets_an_attribute_when_it_is_first_assigned` in `tests/differential/test_parts.py`, of which five cases failed. `random_parts.py` has such a class too.

**Cost.** A maximum, a minimum or a flag that starts from a class's default is no longer a fold, so its records are regrouped or relayed. Setting it in `__init__`, or as a field of a dataclass, keeps the fold.
No job of the benchmarks changed its plan. A fold would need an instruction that tests for an instance's own attribute.
