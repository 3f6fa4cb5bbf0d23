# The job did not get what the client had

Found by independent testers (models), and for changes inside standard modules by the project's own documents.

| how it showed | cause | fix |
|---|---|---|
| a cached `settings()` that the client had changed was made afresh; a `MappingProxyType` lost its default | see [views and aliases](../views-and-aliases.md) | there |
| a patch to a standard module's private state went unnoticed | see [a fresh library](../a-fresh-library.md) | there |
| `from .eu import LIMIT` inside a job raised `ImportError`, which the job could catch | relative imports were not followed, and a module in the cluster has no package | they are rewritten as absolute ones. A submodule that is not loaded is refused |
| of two modules imported under one name, only the last was sent | a name had one meaning | all are followed. A job that calls `import_module` gets its own modules whole |
| with a NumPy number, `~(t.usd > limit)` was always true, and `round(t.usd * rate, 2)` rounded otherwise | it was sent as a Python number, whatever the job did with it | `foreign_uses.py` follows what is computed from it, and refuses the uses that could tell |

Any figure from pandas is a NumPy number, so refusing them all would refuse everyday jobs. A class that imitates NumPy in the cluster was only reasoned about: it would keep those jobs out of native code.

Another independent tester (a model) found more uses that passed, which are now refused: `statistics.mean` of NumPy integers, a plain bool added to a NumPy one,
the text of a container, `partial(round, ndigits=2)`, and attributes that only pandas' times have.

## What only the data tells

A 64-bit product that overflows, a division by zero, the root of a negative and, from Python 3.12, a `sum` gave another answer. Refusing them by their syntax would refuse every job that multiplies,
divides or sums, and it did refuse every `round(x, 2)`, every power of an integer and every division inside `try`.

`foreign_checks.py` now edits those operations to call small functions that are sent with the job. They notice when it comes to a value on which NumPy and Python disagree.
Where an operand is surely NumPy's (`foreign_certain.py`), `round` and `sum` give NumPy's answer. Pieces inline the functions, so such loops stay parallel and native.

A further independent tester (a model) found everyday jobs that the rules refused by syntax, such as `n += t.x > LIMIT` and `str(t.ts + WEEK)`, and values that the names lost through an alias, a heap or a default.
Those rules are now checked as the job runs, or narrowed, and those routes are followed. `x.item()` works inside a job.

## Turning it round

Following names and refusing known differences missed routes: a dict's keys, `operator.mul`, `*args`, a method's `self`, a bool in a list. It also refused jobs that the release had got right, such as a `sum` of both kinds of float from 3.12 on.

Now plain values are sent only if every use of what may be NumPy's is on a list of known routes and calls (`foreign_routes.py`). Any other job gets stand-ins (`support/stand_ins.py`), as does one whose check fires as it runs: the driver starts it again.
They have the same bases as the real classes, so nothing needs to be followed. They do what `test_stand_ins.py` shows to agree, on tens of thousands of operations under NumPy 1.26 and 2, and refuse the rest. That test also found that pandas' `total_seconds` differs in the last digit
for one span in a thousand, and that half of a span whose unit is a second is zero.

Stand-ins for every job would be simpler, but pieces cannot take them, so a threshold from `quantile` would make a job sequential. Taking a mixed `sum` both with and without compensation was taken out: the true one lies between, and can differ where those two agree.

A further independent tester (a model) found that a quotient of spans or a Fraction's product was taken for surely NumPy's, and so was rounded otherwise than in the release. Both now get stand-ins. It also found that a column was taken for a parameter of its name,
and what `get` finds for its key; those jobs keep plain values.

A further independent tester (a model) found more wrong answers. A plain bool that was added to a NumPy one was checked only as an attribute or a call; now every operand is, except a running total (`Counts`).
A Timestamp that the job had moved to a zone with summer time was an hour off; sums in such a job are now checked, and stand-ins count in UTC. A span's text with `!s` and a width, or a format in a variable, and `print` to a file are checked too.

That tester also found everyday jobs that the release had got right, and that were refused or sequential. Arithmetic on a short integer, such as `year - 1`, now has plain values and a check that the result fits.
A float32 that is only converted is taken. Plain values now also do for a model's features, `quantiles`, a helper that fills its argument, the values of a dict whose keys are NumPy's, a plain member of settings, and an error that is never raised.
These still get stand-ins, and so are sequential: a running total of short integers, `partial`, `csv.writer`, a `repr` that is reached and, from 3.12, a `sum` over a table that mixes both kinds of float.

**Still open.** A plain bool that starts a total inside a list or an object, as in `s = [t.flag]` and `s[0] += t.x > LIMIT`, counts to 2. With plain values, a total that is kept with `+` does not wrap at 64 bits: a check around each addition would keep every such loop from splitting. An integer over 2**53 is divided, or compared with a float, exactly. A negative shift raises an error where NumPy gives 0, and a job may get an answer where NumPy
raises `TypeError`, as for a Decimal that is compared with its integer. NumPy takes a float to the power of one of its integers with vector code of its own, whose last digit depends on the processor.

Tests: `tests/client/test_modules.py`, `test_foreign_values.py` and `test_stand_ins.py`.

**Cost.** A job that has such a value is packed twice. With stand-ins, `operator.mul(t.x, rate) > 5` took 2,000 ns a record, against 15 in the release. Of 71 jobs of the wide set whose integer constants were made NumPy's, 4 get stand-ins from the start.
