# Spark's output was refused

An independent tester (a model) found that Parquet loaded only as a list of `.parquet` files whose every column had a plain type and a Python name. A folder, a `_SUCCESS` in the list, a `glob`, Hive's files without
an extension, or one nested, UUID or `sum(amount)` column barred the load, some with advice that led nowhere.

**Folders.** Hadoop passes over every name that begins with `_` or `.`. That would load a Delta table's deleted rows, and an unfinished job's part of its rows, in silence. So only known markers are passed over, and any other such
name stops the load. A file is Parquet by its extension, or by the magic at both its ends; the start alone would take a CSV header `PAR1,...` for it.

**Names.** Only those that no column may have are changed, so all that loaded before keeps its names. They are chosen over all the files at once, so that `fee` in one and `fee %` in another cannot become one column.

**Types.** A UUID is its usual text, as it would be from CSV, so that the two join. Flattening nested columns was left out: lists have no one flat form. `ignore` leaves them unread.

The code for Parquet left `arrow.py` for `parquet.py`. **Cost.** Each regular file's first and last bytes are read once more. A UUID column is converted in Python, a value at a time; that was not timed.
**Tests.** The last seven of `tests/system/test_parquet.py`.
