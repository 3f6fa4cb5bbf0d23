# An enum with a base of the job's own was taken for its value

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the five places that compare values.

**How it showed.** With `class A(Base)` or `class A(Mixin, Enum)`, a `Counter` merged `A.X`, `B.X` and `1` into one key.

**Cause.** `program/compare.cpp` took any base but `Enum` to mean an `IntEnum` or the like.

**Fix.** It follows the job's bases to the library's.

**Tests.** `near/types.txt`, and such bases in `random_classes.py`. `test_orders.py` puts 19 families of awkward values through comparisons, sorts, tops and keys,
in both engines and held. It shows no other disagreement.

**Cost.** None.
