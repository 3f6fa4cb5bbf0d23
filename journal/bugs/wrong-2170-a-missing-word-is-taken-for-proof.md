# wrong-2170: A word that is missing from the source is taken for proof

**Found by** an independent tester (a model), who patched a `Counter` (part of wrong-1907). Reading the other uses of `has_word` gave the rest.

**How it showed.**

| the job | got |
|---|---|
| `put = setattr; put(Counter, "most_common", f)` after the loop | `f` saw 3 entries of thousands |
| the same with a helper's `__code__` or `__defaults__` | only the leaders that the old function would have taken |
| `setattr(Key, "__hash__", counted)`, and a `Counter` of such keys | twice as many calls |
| `pickle` or `marshal` under a computed name, on a large list of texts | fewer bytes, as equal texts were one object |

**Cause.** Each short cut searched the source for the ways in which it could be noticed, and went ahead if it found none.

**Fix.** A word may still refuse, which saves a restart. What permits is watched as the job runs (`frontend/uses/premises.h`), and a failure starts the job again without it.

| premise | how it is watched |
|---|---|
| a `Counter`'s methods stay | its class's version, which also shows a patch that was undone |
| `heapq`, and any other library module that the proof took a function from, keeps its names | the version of its dict. The first fix [lacked this](wrong-2264-a-patch-through-a-modules-dict.md) |
| a function that the proof looked into stays | the audit event of a change to its code or defaults |
| no class has an operator, a length or a question that the source does not show | a walk over the living classes, at the end and before lines are sent. Only jobs with operators on collections, classes in loops or a loop in the driver owe it |
| nothing pickles shared texts | wires on `pickle` and `marshal` |
| a sort of Decimals that was put off has the same context | it is compared |

Two words, `dataclass` and `defaultdict`, were simply dropped from the search for questions with effects. The search for `setattr` went too, so an unrelated one no longer costs a job its leaders.
[What else was found](../permissions-of-collections.md) is listed apart.

**Test.** `tests/differential/test_premises.py`, and `test_a_counter_that_is_patched_for_a_moment_has_all_its_entries`. Those of the operator and of the sort passed before too: I could not make those two premises fail.
