# A top k took its sort keys too early

**Found by** an independent tester (a model), reading the code.

**How it showed.** A list that was appended to, sorted and cut gave the wrong items if what the key read changed before the sort. The loop's own `try`
caught the key's exception.

**Cause.** The key is computed at the append. Its only condition was syntax: a lambda of attributes and subscripts, which may be properties, or reach
objects that others hold.

**Fix.** `has_steady_keys` asks the live classes and the inference. No class of an item has a say in the key. Each changeable part of an item is new,
is reached by no other variable, and is not changed after the append. The sort runs once. An exception of the key stops the pass, and the job starts
again without the short cut.

**Test.** `tests/differential/language/near/top_k.txt`. `random_timings.py` generates such jobs: 27 of its first 300 were wrong before, and none of
12,000 is now.

**Cost.** Where a condition fails the loop stays parallel, but keeps all its items. That includes a key that is a harmless property. No job of the
fixed mix or the wide set is affected ([measured](wrong-6-lazy-iterators-read-ahead.md)).
