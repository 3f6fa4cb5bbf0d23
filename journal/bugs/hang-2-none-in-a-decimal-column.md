# A decimal column that is None throughout

An independent tester (a model) found that `write` raised a bare `TypeError` if a `decimal?` column was None or left out in every record, as after `add_column`.

The quick path for values that all have the column's own class also took a column of only None. Decimals have no such class, so the stand-in 0 was joined as if it were bytes.
The quick path now needs a class. `test_a_column_may_be_none_throughout` in `tests/system/test_load_columns.py` tries every type. It costs nothing.
