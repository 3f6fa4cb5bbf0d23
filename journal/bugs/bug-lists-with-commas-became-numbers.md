# Lists such as `2,10` became fractions (file-65)

**Found by** an independent tester (a model).

**How it showed.** A survey's choices `1,3`, `2,10` and `2,1` loaded as 1.3, 2.1 and 2.1, though the file's prices had decimal points.

**Cause.** A column that only decimal commas fit was judged alone.

**Fix.** If every value may be a list and another column has decimal points, the load stops. One such as `2,05` or `-1,5` settles it. That is only for files with commas between their fields: with semicolons or tabs it refused ordinary ones.

**Cost.** Such a file that has `12,50` in one column and `1.5` in another may need `--type`.

**Still open.** Without such a column, the file is what a German spreadsheet saves with commas between its fields. And `101,102,103` is how thousands are written.

**Tests.** `test_commas_beside_a_column_with_decimal_points_may_be_those_of_lists` in `tests/system/test_load_columns.py`. The next is an expected failure.
