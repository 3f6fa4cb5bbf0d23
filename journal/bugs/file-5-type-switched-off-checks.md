# `--type` switched off a column's checks

An independent tester (a model) found that any `--type` let amounts be rounded, leading zeros go and currencies merge. On a table that existed the type itself was ignored.

The checks asked only whether the column was named. Now, for a table that exists, `--type` and Python's `types=` must name a column and its type, or the load stops. What the named type then changes is given in a note with the value.
No option merges currencies, and they are compared over all files. Codes are refused for an existing column of numbers just where a new table would have kept them as text.

`test_a_type_switches_off_no_other_check` in `tests/system/test_load_columns.py` shows it. It costs nothing.
