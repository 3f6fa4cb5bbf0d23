# promise-703: A package seeds itself in C unseen

**Found by** an independent reviewer (a model), in the documents. **Partly open.**

**How it showed.** `pyarrow.compute.get_function("random").call([], length=2)` was answered, with other numbers each time. CPython could give each, but an answer should depend only on the snapshot and the parameters.

**Cause.** The guards were on two of Arrow's functions in Python.

**Fix.** They are now on `Function.call` and `Expression._call`, through which those and the other ways go.

**What failed.** The sandbox opens no device, so C code gets entropy from `getrandom`, from the processor through `std::random_device`, or from the clock. A draw does not show that it is used:

- `std::random_device` was replaced, and Arrow's draws refused. That refused `random(2, initializer=1)` too, as Arrow draws first and then takes the given seed. LightGBM links to it as well.
- Of the packages at hand, only those in Rust import `getrandom`, which Rust uses to seed its hash tables.

Fixed entropy would make answers repeat. It was not built, as keys, nonces and identifiers would then repeat from job to job. What is left to try is to run a job that has drawn twice, and to compare the answers.

**Tests.** `test_any_unseeded_draw_of_arrow_is_refused`. `test_any_unseeded_draw_in_c_is_refused`, with a package of its own, is an expected failure.

**Cost.** A call in Python for each of Arrow's kernels, in place of one for each `call_function`. It was not timed.
