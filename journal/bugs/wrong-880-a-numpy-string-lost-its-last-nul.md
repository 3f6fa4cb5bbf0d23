# wrong-880: A NumPy string lost the NULs at its end

**Found by** an independent tester (a model), as a lead. Release 0.4 has it too.

**How it showed.** `len(np.str_("a\0"))` was 1 in a split loop and on a cluster without NumPy, and is 2 in CPython. So was that of an `np.bytes_`. A write or a saved result stored such a text without its NUL.
With NumPy on the cluster, such a parameter was refused.

**Cause.** These scalars hold their NULs, but their `item` and their pickle drop them. Only results had a recipe that keeps them.

**Fix.** That recipe now serves parameters too. A piece gets an `np.str_` as its whole text, and a table stores all of it. A loop that would need a pickle of one stays in the driver.
A cluster without NumPy refuses the job, as no plain string acts the same: `str` of the scalar drops the NUL.

**Tests.** Those with `last_nul` in their names, in `test_values_in_pieces.py` and `test_foreign_values.py`.

**Cost.** Those loops are sequential. Not timed.
