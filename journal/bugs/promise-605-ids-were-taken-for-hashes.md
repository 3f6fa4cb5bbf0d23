# promise-605: Stable ids were taken for hashes

**Found by** an independent tester (a model).

**How it showed.** After the fix of wrong-397, a key with a digest from its own method `hash` was refused. So was a dataclass hashed by a card number, if another argument was a hash. 0.4 answered both.

**Cause.** `hash` was known by its spelling, and a hash in any argument counted for all attributes.

**Fix.** Only the built-in counts. The depth of the stack says which argument a hash goes to. Sparing every attribute that `__eq__` compares was rejected, as a dataclass compares its kept hash too.

**Test.** The forms `own_*` and `id_*` of `test_other_kept_hashes_are_found_or_refused` in `tests/client/test_rebuilding.py`.

**Cost.** None.
