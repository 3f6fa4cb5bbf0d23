# wrong-1811: An unused lookup of a signalling NaN does not raise

**Found by** an independent tester (a model), in 900 loops that look up keys without a hash.

**How it showed.** `Decimal("sNaN")` cannot be hashed, so CPython raises `TypeError` for `key in d` and `d.get(key)`. A split loop that does not use what it found goes on. It does raise for a list or a set as the key,
and for the signalling NaN if the record goes on to write that key.

**Cause.** The inference takes a Decimal always to have a hash, so the lookup is dropped as one that cannot raise.

**Fix.** Making `is_hashable` false for a key that may hold a Decimal mends it, and changed no written case or recorded plan.
Its cost was not measured: every lookup by a Decimal then counts as one that may raise.

That left 6 of the 900 loops wrong, where other records write the dict. The prover has its own test of whether a key may lack a hash ([wrong-1752](wrong-1752-arguments-that-a-built-in-does-not-take.md)), and it now knows of Decimals too.
Eleven ordinary loops with Decimal keys took the same paths before and after that second fix.

**Test.** `test_unused_lookup_of_a_signalling_nan` in `tests/differential/test_open_errors.py`, and the one after it.
