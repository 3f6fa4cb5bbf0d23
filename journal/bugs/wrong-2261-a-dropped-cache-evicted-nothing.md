# wrong-2261: A dropped cache evicted nothing

**Found by** an independent tester (a model), who attacked the fixes of wrong-1903 and wrong-1907. 0.6 has it too.

**How it showed.** The driver called a helper with a bounded cache for `Decimal("100.0")`, a loop called it for many ints, and `Decimal("100.00")` then found the first entry, which CPython had evicted.

**Cause.** The driver's keys were compared only with those of the pieces, and not with each other.

**Fix.** The keys that a bounded cache holds when it is dropped count as the pieces' own, so no later key may equal one and differ. With a key of any unlisted type, the cache is kept.

**Test.** "the loop evicts a Decimal" and "the loop evicts a float" in `language/caches.txt`.
