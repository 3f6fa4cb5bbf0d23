# A second table's column `µs` was no attribute

Found by an independent tester (a model). `a.µs` raised `AttributeError` on a second table's record, and worked on the job's own table and on `scan`'s records.

Python normalises the names in source text, so the micro sign becomes a Greek mu. The named tuple had only the column's own spelling. So had the dicts on which a job
starts again, and its real copies of records.

Where an attribute is missing, both now look for a column that normalises to it (`field_by_normal_name`). Machine code already leaves a missing attribute to Python.

Cost: only a missing attribute pays, with a look at each column's name. It was not timed.

Test: `test_a_column_whose_name_python_normalises_is_an_attribute` in `tests/system/test_second_records.py`.
