# A `__post_init__` that a dataclass gained later was called

**Found by** an independent tester (a model).

**How it showed.** Pieces called a `__post_init__` that was set on the class after it was made. CPython does not.

**Cause.** The lowering looked at the class, where `dataclass` decides once, as it writes `__init__`.

**Fix.** It looks at the generated `__init__`.

**Test.** `tests/differential/language/near/attributes.txt`.

**Cost.** None.
