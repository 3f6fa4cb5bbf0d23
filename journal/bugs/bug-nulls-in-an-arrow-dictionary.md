# Nulls among the values of an Arrow dictionary

**Found by** an independent tester (a model).

**How it showed.** Loading a chunked column from `dictionary_encode(null_encoding="encode")` raised `ArrowInvalid`.

**Cause.** Arrow cannot join dictionaries that hold nulls. Nor does it count those nulls, so the column was not made nullable.

**Fix.** `plain_column` decodes such a column chunk by chunk, before its type is inferred. Other dictionaries stay as they are.

**Test.** `test_nulls_among_the_values_of_a_dictionary` in `tests/system/test_frames.py`.
