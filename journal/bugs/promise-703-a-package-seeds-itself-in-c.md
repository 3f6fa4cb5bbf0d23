# promise-703: A package seeds itself in C unseen

**Found by** an independent reviewer (a model), in the documents. **Still open.**

**How it shows.** `pyarrow.compute.get_function("random").call([], length=2)` is answered, with other numbers each time. CPython could give each, but an answer should depend only on the snapshot and the parameters.

**Cause.** The guards are on Python's functions. No fix was built. C code can take a seed from `rdrand`, which a process cannot trap, or from an address. And packages draw seeds that they never use, so a refusal at the draw would hit ordinary jobs.

**Test.** `test_any_unseeded_draw_in_c_is_refused` is an expected failure.
