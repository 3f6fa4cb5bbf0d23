# Arrow could not join the dictionaries of a column

**Found by** an independent tester (a model).

**How it showed.** A load of joined tables with a categorical column raised `ArrowInvalid` if each had under 128 categories, and together they had more. A frame's dictionary with a null among its values got the type `str`, and was then refused.

**Cause.** Arrow keeps the type of the indices when it joins chunks. pandas does not count such nulls.

**Fix.** `plain_column` widens the indices, and a frame's Arrow columns go through it when their types are chosen.

**Tests.** `test_chunks_whose_dictionaries_together_outgrow_their_indices` and the next in `tests/system/test_frames.py`.
