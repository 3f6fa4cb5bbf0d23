# wrong-1906: A stand-in reaches code that was not followed

**Found by** an independent tester (a model), with 4,058 random chains of ways to hand a collection on, and written cases. Release 0.5 was right in all six.

**How it showed.** Once a list was large enough to stay in the cluster:

| the job | got | because |
|---|---|---|
| `section(*heading, amounts)` | a string for the array, from `json.dumps(..., default=str)` | the walk gave up at the star, but noted nothing against the callee |
| `container(values)`, with `container=tuple` | the same | a short cut in the call's hook returned a view to a call whose result was not followed |
| `pd.DataFrame([Segment(country, amounts)])`, or `copy.copy` with a `__setstate__` | `TypeError`, or the stand-in | attributes were filled only where the job itself spelt `asdict`, `vars` and the like |
| a class decorator that wraps a dataclass's `__init__` | a false `TypeError` | any constructor of a dataclass was taken for the generated one |
| `iter(ledger)`, whose `__iter__` returns `iter(self.amounts)` | an iterator with no length that cannot be copied | only loops were expected to call `__iter__` |
| `np.array(amounts, copy=False)` | no `ValueError` under NumPy 2 | only the keyword `dtype` was known to matter |

**Cause.** Each permitted a thing because nothing was known against it.

**Fix.** Each default is turned round.

- The walk records, in the one function through which every use passes, each stand-in that it leaves among a call's arguments, with the callees that it followed it into. A callee must be on all of those lists.
- The hook of a call whose result was not followed makes that result real, whichever way it came about.
- A class whose instance is given a stand-in gets a guard on its attributes. See [the options](../guarded-attributes.md).
- A constructor must be the one that `dataclass` or `namedtuple` wrote, with these fields. The iterator is served only while a loop's hook is calling `__iter__`. NumPy's keywords go by a list of those that are allowed.

**Test.** `tests/differential/test_handovers.py`, with the generator `random_handovers.py`. Seven of its twelve tests failed before.
The keywords are in `test_a_held_list_of_numbers_becomes_an_array_without_objects`.
