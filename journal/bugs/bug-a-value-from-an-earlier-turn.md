# A value from an earlier turn of an inner loop was made anew

**Found by** the audit of [rewrites](../../docs/internals/rewrites.md), reading the algebra of terms.

**How it showed.** A helper that kept the last match of a loop, as in `for a in range(n): if a % 3 == 0: key = (a, -a)`, was counted under the key of the loop's last
turn. The receipt said `parallel`.

**Cause.** The analysis takes a register with one assignment to be that assignment, applied to what its arguments hold now. That is right only if every read comes
after the assignment in the same turn. A helper's variable that is assigned in some turns only has one assignment too.

**Fix.** `sole_definitions` gives none for a register that an inner loop assigns, and that some path reads without passing the assignment. All its 48 callers rely on that.

**Tests.** `near/statements.txt`, and the new `random_leftovers.py`. No other generator left a helper's variable unassigned in some turns. It finds the fault in its first 300
jobs, and after the fix 3,000 were right.

**Cost.** The 600 jobs of `tests/unseen` kept their modes and engines.
