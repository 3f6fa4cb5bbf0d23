# wrong-712: Memoised hashes were copied

**Found by** an independent tester (a model).

**How it showed.** A sent key was not found if a decorator kept its hash, or if that was in a dict or tuple of the object.

**Cause.** Only attributes that are ints and are named in the code were looked at, and `functools.wraps` hid a decorator.

**Fix.** A hash has a path through plain containers. The code says only where one could be stored, and the number that `__hash__` returns says where it is. One in a table outside the object is refused.

Calling `__hash__` of every object was rejected, as that fills empty memos after they have been written. Checking that a rebuilt key is found does not help: it is, by its stale hash.

**Test.** The forms `memoised*` and `in_a_*` of `test_other_kept_hashes_are_found_or_refused`, and `test_a_hash_that_is_kept_in_a_table_is_refused`.

**Cost.** Those refusals.
