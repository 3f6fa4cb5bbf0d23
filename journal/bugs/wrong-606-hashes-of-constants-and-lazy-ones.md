# wrong-606: Hashes of constants, and lazy ones, were copied

**Found by** an independent tester (a model).

**How it showed.** A sent or returned key was not found if its attributes were numbers and its hash also covered a constant text, its class or None. Nor was one whose `__hash__` reads it with `getattr` or from `__dict__`.

**Cause.** An object of numbers was taken to hash alike everywhere, and only attributes that are named after a dot counted as read.

**Fix.** Texts in the code that makes the hash count, and so does None. Names in strings count as read. A constructor that only reads its class's name may be called again.

**Test.** The forms `lazy_*` and `with_*` of `test_other_kept_hashes_are_found_or_refused` in `tests/client/test_rebuilding.py`.

**Cost.** A hash of numbers is refused if it cannot be worked out again, and the object holds None or the code that makes it has a text.
