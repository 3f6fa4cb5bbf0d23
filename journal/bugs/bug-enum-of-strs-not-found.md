# A member of an enum of strs was not found in a large set

**Found by** the developers (models), while testing lookups in held dicts.

**How it showed.** `Name.ONE in known` was false when the set was joined, and true when it was sent.

**Cause.** Only a number or a datetime was thought to equal a key of another type.

**Fix.** A member whose value equals it is grouped with that value.

**Test.** `tests/differential/language/near/shared_elements.txt`.

**Cost.** None.
