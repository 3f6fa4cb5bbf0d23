# What the lowering permits, and on what ground

**Problem.** Independent testers (models) got over twenty wrong answers from the lowering of 0.6. In each, it allowed a short cut because it saw nothing against it. Mending such cases one by one had failed in three releases.

**Decision.** Each permission gets one home, where the default is "no", and a list or a check says "yes".

| permission | was given unless | is given if |
|---|---|---|
| drop state that nothing reads | a stop had a reason | every stop that may be reached is a marked exit |
| reorder or leave out errors | a `kTry` was open | `may_be_caught` says no, which counts every kind of handler |
| leave out special methods | an operand asked for one | no operand, result of a special method, class or error's message can |
| copy an array or a dict's subclass | a step on the copy was unlisted | every step on it, or on what holds it, is listed, and so is every special name of its class |
| drop a cache | the source spelt a danger | results are of listed kinds, and the driver's calls pass their checks |
| read a group ahead | one loop spelt an exit with it | no variable and no exit can hold an iterator |

## Options for stops

| option | of the 600 unseen jobs, with plans that changed | |
|---|---|---|
| every stop without a reason keeps all state | not built | each inlined `__bool__` or `__len__` has a check, which would then keep everything |
| only those that a trial simplification leaves | 3 sequential, and 1 with two more steps | the three put `*_, last = group` or `reduce` under `groupby` |
| the same, and a stop at which CPython is sure to raise is an exit | 0 sequential, and 1 with two more steps | chosen; that one calls `bisect` with a key |

Of the 76 splittable jobs of `batch7` and `batch8`, 73 had every pass parallel and 3 partly so, before and after. That is on 3,000 records in pieces of 400, with collections held above 300 entries. The plans that `benchmark_plans.txt` pins did not change.

The hot-key tests then showed one more loss: the model of `nlargest` stopped at `n <= 0`, and the trial does not fold a comparison of constants. That model now needs no stop, and the lowering folds such comparisons in models.

From Python 3.12 on, the model of `sum` stops where the real one would round otherwise, which made every loop that sums a group sequential there. The counts above, on 3.11, missed that. Such a stop keeps all state, but runs no other code of the job's, so groups are still read ahead.

A first version gave each guarded model a `kTry` under a handler that runs at its `raise`. A loop with nine inlined draws then took 5.5 s in place of 1.0 s. Such a handler sees none of the library's errors, so the `kTry` went, and it takes 1.2 s.

## What it costs

- A cached function that is recursive, or calls a package, keeps its cache, so its loop is sequential.
- Each call of a cached function by the driver is checked. Five million hits took 1.3 s in place of 0.6 s, once, on a busy machine.
- `groupby` is not read ahead if its loop has a check that cannot be shown to pass.
- `raise Own(*items)` is really raised, and `Flag(False)` goes to the driver unless 0 is a member.

## The other permissions

All were read, and about a hundred jobs were written against those that looked doubtful. [wrong-2160](bugs/wrong-2160-more-permissions-of-the-lowering.md) and [wrong-2161](bugs/wrong-2161-an-array-of-totals-was-read-late.md) came of that.
No job got a wrong answer from unrolled tables, inlined `eval`, patterns, settings that become variables, logs, draws or records that are read as dicts. Plain twins and changed copies of arrays were only read.

These still rest on the source's words, or on a sample:

- `declines_openly` takes it that `NotImplemented` gets into data only by its name. Pieces refuse the library's special methods, which could return it.
- `may_be_out_of_step` goes by whether the source assigns outer names, or names the Decimal context.
- A cached function's footing is compared at every pass, but at the driver's calls only while that is cheap: at the first few hundred for a small one. A change that the source hides, and that is undone between two comparisons, is missed.
- A table that is changed in a way that the source hides is compared from the function's first call in the run, not from the client's calls. The client's check for stale results covers those.

`tests/differential/random_detours.py` now sends the written cases through these mechanisms. 15 of its first 120 seeds fail on 0.6, and none of 3,600 after the fixes. 64% of its jobs are parallel.
