# promise-796: An empty slice of an Arrow column got the result refused

**Found by** an independent tester (a model).

**How it showed.** `return frame, frame.iloc[:0]` was refused as a pair of overlapping arrays. 0.4 answered.

**Cause.** The fix of wrong-700 noted an empty chunk's whole buffer as one that cannot be borrowed.

**Fix.** An empty chunk shares no item, and is passed over.

**Test.** "an empty slice of a column that Arrow has borrowed" in `tests/client/package_jobs.txt`.

**Cost.** None.
