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

**Still open.** The check goes by names and by a list of uses. It lets pass a 64-bit product that overflows, a division by zero that nothing catches (the job raises, where NumPy gives infinity),
and `sum` from Python 3.12 on, which compensates for Python's floats and not for NumPy's. Refusing these would refuse every job that multiplies, divides or sums.

Tests: `tests/client/test_modules.py` and `test_foreign_values.py`. Only a job that has such a value pays for the check.

Another independent tester (a model) found more uses that passed, which are now refused: `statistics.mean` of NumPy integers, a plain bool added to a NumPy one, the root of a difference,
the text of a container that is written in place, `partial(round, ndigits=2)`, and attributes that only pandas' times have. A negative base or a container that comes through a variable still passes.
