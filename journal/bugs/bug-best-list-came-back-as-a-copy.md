# The greatest of the job's own lists came back as a copy

**Found by** an independent tester (a model).

**How it showed.** After `best = max(gold if ... else basic for t in txns)`, `best.append(3)` did not change `gold`.

**Cause.** The fold's score was bound to the piece's copy, while any other stored value is worked out again by the driver.

**Fix.** A score that can change is not bound so.

**Test.** `tests/differential/language/near/top_k.txt`.

**Cost.** None.
