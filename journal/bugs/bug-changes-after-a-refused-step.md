# Changes after a step that pieces could not run were missed

**Found by** the developers (models), while trying awkward spellings of ordinary jobs.

**How it showed.** A list that a loop changed after a walk over a constant set was read as constant. A loop that built a dict, and used `all` on a
short list of the job's own objects, lost its other totals. A held dict's lists lost a change that came after such a walk.

**Cause.** Inference ends a path at a step that pieces cannot run, so it misses what follows. A later rewrite then made the step runnable.

**Fix.** Whoever relies on what a loop does not do asks a `Survey`, whose inference goes on past such steps: the specialiser, held collections,
unbuilt lists and fused loops. A loop with such a step is neither put off nor made a view.

**Test.** `tests/differential/language/near/timing.txt`.

**Cost.** No job of the fixed mix or the wide set is affected ([measured](wrong-6-lazy-iterators-read-ahead.md)).
