# wrong-1682: A copy of a frozenset had another order

**Found by** an independent tester (a model), in one of 38 forms, within half an hour of the change that caused it. No release had it.

**Cause.** Pieces had just learnt the order of the frozensets that they make. `frozenset([...]).copy()` was laid out anew, as a set's copy is, where CPython gives back the same object.
The author had seen that of `frozenset(frozenset)`, and had refused that one spelling in the inference.

**Fix.** Native code gives back the frozenset itself in both cases, and the refusal is gone.

**Test.** "a copy of a frozenset is that one", in `tests/differential/team_code.txt`.
