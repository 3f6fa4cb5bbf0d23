# Skipping one file's units dropped another's first record

**Found by** an independent tester (a model).

**How it showed.** One file had a row of units, so the load asked for `--second-header skip`. That also dropped `Inn,shut,shut`, the first record of another file, with only a note.

**Cause.** The user answered for the one row that the message named, and each file applied the answer to its own.

**Fix.** The rows that the option leaves out must be equal in the columns that the files share. Otherwise the load stops and names both.

**Test.** `test_skipping_one_files_units_drops_no_record_of_another` in `tests/system/test_load_headers.py`.

**Cost.** Files with different units, or surveys whose questions were reworded, take a load each.
