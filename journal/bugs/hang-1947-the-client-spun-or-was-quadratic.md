# hang-1947: The client spun on SciPy's arrays, and was quadratic in closures

**Found by** an independent tester (a model).

**How it showed.** An array from `Rotation.as_matrix()` was never sent. 2,400 rules from one factory took 11 s, and 4,000 were refused as 18 MiB.

**Cause.** A Cython array is its own `base`. Definitions of one name were told apart by padding it with spaces, and each closure went through all bound names.

**Fix.** The walk stops at a holder that it has seen. Namesakes are numbered, and names are indexed by their cell: 2,400 rules are packed in 0.7 s, and 9,600 make 6 MB. Streams are under [wrong-1940](wrong-1940-frames-were-changed-on-the-way-in.md).

**Tests.** `test_an_array_that_cython_owns_travels_both_ways` and `test_a_request_grows_in_step_with_its_closures`.
