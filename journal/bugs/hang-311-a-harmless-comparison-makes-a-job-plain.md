# hang-311: A harmless comparison makes a whole job plain Python

Found by an independent tester (a model) who tried the fix of wrong-209. The answers were right, but two such jobs took 3.65 and 3.31 s on 150,000 records, against 0.53 and 0.28 s on 0.4, on a busy machine.

**Cause.** `frontend/source/effects.cpp` took any operator or call in a special method to reach the operators and converters of all classes, and counted a store to an object that was just made as an effect.

**Fix.** An operator reaches only its own methods, and `abs`, `float`, `int`, `round`, `str` and `repr` only converters. A store to a new object of a plain class is harmless.

**Tests.** The last two of `tests/differential/test_facts.py`. Their four cases fail without the fix.

**What stays, as the cost of wrong-209.** Source does not tell classes apart. So a comparison that uses `+`, beside any `__add__` that changes an older object, still makes the job plain Python.
So does a library call such as `sum` in a comparison, beside any operator or converter with an effect.
