# One element that was twice in a large collection became two

**Found by** an independent tester (a model), reading the code.

**How it showed.** `big + abroad`, both made from one dict's values, gave an exposure of 94.6 million for 49.8, since a change through one place was
not seen through the other.

**Cause.** Kinship tracked elements that two collections share, but not that one collection had gained a family twice.

**Fix.** It notes that, and passes it on to all that is made from the collection. The job starts again, and holds nothing, before such elements are
changed, lent to the driver or returned. Tuples and named tuples of immutable values are exempt.

**Test.** `tests/differential/language/near/shared_elements.txt`. `random_timings.py` generates such jobs: 27 of its first 300 were wrong before, and
none of 12,000 is now.

**Cost.** It goes by families, so it also restarts where the two lists happen to have no element in common. Loops that only read such a list stay in
the cluster. No job of the fixed mix or the wide set is affected ([measured](wrong-6-lazy-iterators-read-ahead.md)).
