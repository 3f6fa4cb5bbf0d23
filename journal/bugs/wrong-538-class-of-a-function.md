# wrong-538: A function had another class in pieces

**Found by** an independent tester (a model).

**How it showed.** `isinstance(FEES[t.channel], partial)` was false, and `type(rule).__name__` named a built-in.

**Cause.** A piece gets every function, method and partial as one kind of C function, and the inference let `type` and `isinstance` see it.

**Fix.** The driver runs `type` of what may be a function. So it does `isinstance`, unless the classes are on a list of those that no function has. `__class__`, `hasattr` and `getattr` were right, and are now tested.

**Test.** `tests/differential/test_function_values.py`; four cases fail without the fix.

**Cost.** Such a loop runs in order. It was not timed.
