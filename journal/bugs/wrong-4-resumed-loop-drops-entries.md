# A resumed loop dropped a large dict's earlier entries

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `next()` or a `break` on a generator over a held dict, a second loop that changed the entries left only those that it had
met.

**Cause.** Such a pass writes a new version from the rows that it reads, and nothing checked that it read all of them.

**Fix.** It does so only from the first entry. Otherwise the job starts again and holds nothing.

**Test.** `tests/differential/language/near/timing.txt`. `random_timings.py` generates such jobs: 27 of its first 300 were wrong before, and none of
12,000 is now.

**Cost.** Such a job needs its collections to fit in the driver, or gets `LimitExceeded`. No job of the fixed mix or the wide set is affected
([measured](wrong-6-lazy-iterators-read-ahead.md)).
