# wrong-710: Objects inside a package's value were changed

**Found by** an independent tester (a model).

**How it showed.** In a sent graph, series or pipeline, keys that keep their hash were not found, a `__new__`, `__setitem__` or `__init__` ran twice, and a subclass of Counter lost its attributes.

**Cause.** These values were pickled without the recipes that all other sent objects get.

**Fix.** Their pickler uses the same recipes, and reports the objects that may keep a hash to the same check.

**Test.** `tests/client/test_package_keys.py`, and "objects whose own methods would work twice" in `tests/client/package_jobs.txt`.

**Cost.** An object whose hash cannot be worked out again is refused inside a package's value even if it is no key.
