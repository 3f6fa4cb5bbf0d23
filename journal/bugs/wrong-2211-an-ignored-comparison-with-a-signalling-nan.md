# wrong-2211: An ignored comparison with a signalling NaN did not raise

**Found by** a new test, which crosses 47 steps whose result is ignored with 30 odd values. It was written to check every "cannot raise" of the inference against CPython, and this was its only find.

**How it showed.** `a == b`, `a != b` or `b in [a]`, with `Decimal("sNaN")` in `a` and a result that nothing reads, gave an answer in place of `InvalidOperation`.

**Cause.** Equality counted as unable to raise unless it ran the job's own code, so the step was dropped.

**Fix.** It may raise if either side may hold a Decimal or a library's value, unless the other is surely None or a text.

**Test.** `test_ignored_steps.py`. Before the fix, 22 of its cases differed.
