# file-1014: A float32 in a folder's name, and two ambiguous names in Parquet

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| the partition `k=0.1` loaded as 0.1, and the same value in a file as 0.10000000149 | only "float" was kept of the type that pandas had recorded | the name is read as a float32, if it is just how that number is written. Longer digits, as of a column that was replaced, stay as they are |
| two columns of one name raised a bare `KeyError` | Arrow was asked for the column by its name | the files are checked as they are opened |
| with a column `a.b`, an ignored struct `a` came back | Arrow takes names for paths | the batch is cut down to the names. The looks at statistics, intervals and old timestamps went by paths too, and now tell a column from a field |

**Tests.** `test_a_float32_is_the_same_number_in_a_folders_name_as_in_a_file` in `test_partitions.py`, and the last two of `test_parquet.py`.
