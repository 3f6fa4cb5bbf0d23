# wrong-2161: An array of totals was read too late

**Found by** a developer (a model), who read every permission in `frontend/lower`.

**How it showed.** With a NumPy array, `totals[0] += fee(t)` kept what `fee` itself had added to that item, which CPython overwrites. `row = totals[i]` did not raise `IndexError` if nothing was then added, nor did `totals[i] += f(t)` if `f` raised an exception that the loop catches.

**Cause.** Such an array becomes lists, and the item is read where it is added to. Nothing was asked of the code in between.

**Fix.** The read and the addition must be in one block, with no way out and no other addition to an array between them.

**Test.** Three cases about totals in `package_jobs.txt`.
