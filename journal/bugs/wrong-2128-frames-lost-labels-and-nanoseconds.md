# wrong-2128: Frames lost an outer index, and nested nanoseconds

**Found by** an independent tester (a model).

**How it showed.** The keys of `pandas.concat({2025: a, 2026: b})` were dropped. Spark's timestamps and times of day in a list lost their nanoseconds.

**Cause.** Any unnamed index of whole numbers passed for row numbers, and only plain columns were checked for nanoseconds.

**Fix.** An unnamed outer level is refused, and each leaf of a nested column is checked. A lone index of whole numbers is still left out, as a filtered frame has one.

**Tests.** The last two tests of `tests/system/test_frames.py`.
