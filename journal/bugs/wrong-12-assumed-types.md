# Types were assumed

**Found by** an independent tester (a model), reading the code.

**How it showed.** `isinstance(x ** 0.5, float)` and `unicodedata.name(c, None) is None` were folded to constants. `s[k] = v` on a set ran as `add`.
`statistics.mean` lost its items' class.

**Cause.** The inference left out complex results, and results that are one of the arguments. The prover keeps a set's members as slots, and took an
assignment for one.

**Fix.** A `**` that would turn complex leaves its record to the driver. After a reading of the whole table of operations, results allow for defaults,
starts, lone items, keywords and bytes. An assignment to a set's item is no fold. The models of `mean` and of a newer `sum` give up at a subclass of
int or float.

**Test.** `tests/differential/language/near/types.txt`.

**Cost.** A loop with many complex powers runs in the driver. No job of the fixed mix or the wide set is affected
([measured](wrong-6-lazy-iterators-read-ahead.md)).

**Tried.** Allowing for complex in the type of every `**` was rejected, as a sum of roots would no longer be one of floats.
