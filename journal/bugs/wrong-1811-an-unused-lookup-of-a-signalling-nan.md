# wrong-1811: An unused lookup of a signalling NaN does not raise

**Found by** an independent tester (a model), in 900 loops that look up keys without a hash.

**How it showed.** `Decimal("sNaN")` cannot be hashed, so CPython raises `TypeError` for `key in d` and `d.get(key)`. A split loop that does not use what it found goes on. It does raise for a list or a set as the key,
and for the signalling NaN if the record goes on to write that key.

**Cause.** Not traced. Probably a Decimal counts as always having a hash, so the lookup is dropped as one that cannot raise.

**Fix.** Open, and none was built. It was found in the release's last hour.

**Test.** `test_unused_lookup_of_a_signalling_nan` is an expected failure.
