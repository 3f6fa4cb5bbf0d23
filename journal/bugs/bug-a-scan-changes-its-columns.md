# One scan's records had different columns

Found by an independent tester (a model), who added a column during a scan. The later pages had it, and the first did not.

**Cause and fix.** Each page took the newest schema. The client now asks for the first page's columns.

**Test.** `test_a_scan_keeps_its_columns_when_one_is_added` in `test_new_tables.py`. It costs nothing.
