# JSON members that were merged, and folders that were not read

An independent tester (a model) found that the JSON members `t` and `T` became one column, and that a Parquet data set lost a partition called `sale-date`, with all those above it.

Members were kept apart only if counting proved that they met in a record. Two members of one file that are both good names are now two columns, unless they spell the key. Between files the load stops, and `--type` settles it.

Folders were read up to the first whose label was no column name. Any label now gives a column, named as a header would be, and so does a folder further up if the files differ in it. The check for text files had the same fault.

`tests/system/test_load_columns.py` and `test_frames.py` show it. It costs nothing.
