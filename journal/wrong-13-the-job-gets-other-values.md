# The job did not get what the client had

Found by independent testers (models), and for changes inside standard modules by the project's own documents.

| how it showed | cause | fix |
|---|---|---|
| a cached `settings()` that the client had changed was made afresh; a `MappingProxyType` lost its default | see [views and aliases](views-and-aliases.md) | there |
| a patch to a standard module's private state went unnoticed | see [a fresh library](a-fresh-library.md) | there |
| `from .eu import LIMIT` inside a job raised `ImportError`, which the job could catch | relative imports were not followed, and a module in the cluster has no package | they are rewritten as absolute ones. A submodule that is not loaded is refused |
| of two modules imported under one name, only the last was sent | a name had one meaning | all are followed. A job that calls `import_module` gets its own modules whole |
| with a NumPy number, `~(t.usd > limit)` was always true, and `round(t.usd * rate, 2)` rounded otherwise | it was sent as a Python number, whatever the job did with it | `foreign_uses.py` follows what is computed from it, and refuses the uses that could tell |

Any figure from pandas is a NumPy number, so refusing them all would refuse everyday jobs. A class that imitates NumPy in the cluster was only reasoned about: it would keep those jobs out of native code.

Another independent tester (a model) found more uses that passed, which are now refused: `statistics.mean` of NumPy integers, a plain bool added to a NumPy one,
the text of a container, `partial(round, ndigits=2)`, and attributes that only pandas' times have.

## What only the data tells

A 64-bit product that overflows, a division by zero, the root of a negative and, from Python 3.12, a `sum` gave another answer. Refusing them by their syntax would refuse every job that multiplies,
divides or sums, and it did refuse every `round(x, 2)`, every power of an integer and every division inside `try`.

`foreign_checks.py` now edits those operations to call small functions that are sent with the job. They refuse it, with the line, when it comes to a value on which NumPy and Python disagree.
Where an operand is surely NumPy's (`foreign_certain.py`), `round` and `sum` give NumPy's answer. Pieces inline the functions, so such loops stay parallel and native.

A further independent tester (a model) found everyday jobs that the rules refused by syntax, such as `n += t.x > LIMIT` and `str(t.ts + WEEK)`, and values that the names lost through an alias, a heap or a default.
Those rules are now checked as the job runs, or narrowed, and those routes are followed. `x.item()` works inside a job.

**Still open.** A total that is kept with `+` does not wrap at 64 bits: a check around each addition would keep every such loop from splitting. The check goes by names, so it can miss a route, as through a dict's keys, and it misses an operation
that only the library applies, such as `operator.mul`. And NumPy takes a float to the power of one of its integers with vector code of its own, whose last digit depends on the processor.

Tests: `tests/client/test_modules.py` and `test_foreign_values.py`. Only a job that has such a value pays: it is packed twice. From 3.12, a `sum` that may mix both kinds of float adds twice: by two loops if its items are plainly repeatable, and else from a list, which the tester timed at about ten times the release's.
