# A value that only a `break` or `return` reads was the one from before the loop

Found by an independent tester (a model), reading the rewrites. Release 0.2 had it.

**How it showed.** `step = t.amount - previous; previous = t.amount; if t.amount > 999.9: return step` gave 999.98 for 274.35. A loop over `pairwise(txns)` that returns a field of the earlier record raised
`AttributeError`.

**Cause.** The driver runs the record at which a loop ends, from the state that the pieces hand back. Pieces skip the code that leads only to that exit, and kept only the variables that this code names itself.
`previous` reached it through `step`, so it looked dead. A `return`'s value was not lowered at all, and a local that the same turn assigns was thought to need nothing.

**Fix** (`analysis/normalize/stops.cpp`). All that the skipped code depends on is kept: every variable that is assigned, and every collection that pieces would otherwise no longer need. A `return` reads the locals
that its value names. One inside a `try` keeps all state, as its handler may be code that no piece reaches.

**Tried.** Keeping only what the next slice removes fails, since a store that is dropped in a later round hides the dependence. Keeping every collection in the slice would make `if key in seen: return t` hand back
`seen` with its order. The first version missed loops with a list or an inner loop, as specialising drops idle reads before that analysis runs; it now runs first.
A second tester then found the same in a `raise`'s cause, and in a class that is a local variable. Those now keep all state, as its arguments did.

**Test.** `tests/differential/test_stop_records.py`: 17 kinds of state, 11 ways to end, each with and without specialising.

**Cost.** Two more slices for a loop with an exit, as it is planned. Seventeen jobs that end early, such as the first duplicate or a running total that passes a limit, kept their modes and engines.
