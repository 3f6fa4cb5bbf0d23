# Native code drained iterators that CPython leaves half read

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the machine's operations.

**How it showed.** After `s.isdisjoint(it)`, `s.issuperset(it)`, `heapq.nlargest(0, it)`, or a `sum(it)` or `max(it)` whose error was caught, `it` was empty.
A sliding window with `maxlen=0` missed its `IndexError`.

**Cause.** The machine lists an iterator's items before it works on them. The lazy window looked at its first item only while it was too long.

**Fix.** Those calls, and any that fails with an iterator among its arguments, give the record up. So does a window that is empty after its append.

**Tests.** `near/timing.txt`.

**Cost.** Such records run in the Python engine. A window has one more branch for each append. In turn with the old build, `velocity` took 2.7 to 3.6 ns a record,
and the noise hid any difference.
