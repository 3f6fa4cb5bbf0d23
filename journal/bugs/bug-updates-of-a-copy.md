# An update from a held dict was lost whole when it raised midway

**Found by** an independent tester (a model), reading the code.

**How it showed.** `totals.update(spent)`, with a small `Counter` and a held one, raised `TypeError` at one key. The job caught it, and `totals` had none of the earlier keys. A `Counter` also lost its own
attributes. Release 0.2 did the same.

**Cause.** The model updates a copy, which may come to be held, and the variable gets the copy only if the model returns.

**Fix.** After an exception the job starts again, and such updates fill their argument. So does the update of a `Counter` that has attributes. The models for lists and sets cannot raise.

**Tests.** `language/held_traps.txt`.

**Cost.** A job whose update raises runs twice, and the argument must then fit the driver.
