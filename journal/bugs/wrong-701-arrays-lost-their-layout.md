# wrong-701: Arrays lost their layout, and sums their last bits

**Found by** an independent tester (a model), who saw a Fortran array of shape (1, 3) change its strides. A developer (a model) found the rest.

**How it showed.** For a column of a matrix of 24 MB, `c @ w` was 75163.55534851113 in a job, and 75163.55534851068 in the client. A change to `c.ravel()` reached `c`. Returned views had other sums, and a read-only array of objects arrived writable.

**Cause.** A copy was made in C's or Fortran's order. NumPy chooses its loops, and so its order of adding, by the strides.

**Fix.** Each copy carries its strides, its alignment and whether it owns its memory (`layout_of_array`). Where a view spans over four times its size, its gaps are narrowed: the axes keep their order and signs, and what was apart stays apart.
Exact strides for all were rejected, as each of a matrix's columns would take the memory of the whole.

**Test.** `tests/client/test_array_memory.py`, with twelve generated views in both directions.

**Cost.** A lone view with gaps takes up to four times its size where it arrives. A loop that uses a sent one no longer splits if it is read-only or holds no numbers, as was already so with a small base.
Twice in turn, a result of 30,000 views took 1.2 and 0.9 s, where 0.4 took 0.4 and 0.3.
