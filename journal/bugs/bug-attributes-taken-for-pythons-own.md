# A class's attributes were taken for Python's own

**Found by** an independent tester (a model).

**How it showed.** A plain class arrived without its `_fields`. A base enum lost its `_generate_next_value_` and `__init__`, so an enum that the job made from it had other values.

**Cause.** The client left these names out for every class, or every enum. Both sides describe a class with the same function, so their comparison saw nothing.

**Fix.** `_fields` is left out only for a named tuple, and those methods only for an enum with members. A base's `__init__` is set aside while an enum that was sent is rebuilt.

**Tests.** `tests/client/state.txt`.

**Cost.** None was measured.
