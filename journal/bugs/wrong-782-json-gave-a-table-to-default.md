# wrong-782: `json` gave a table to `default`

Found by an independent tester (a model), as a sibling of wrong-752.

**How it showed.** `json.dumps(txns, default=f)` called `f` with the table itself, which gave an error or `null`. So did `json.dump` and an encoder's own `default`.

**Cause.** The encoder goes by the true type, and a table is no list. The fix of wrong-752 acted only if `default` asked for the table's text.

**Fix.** The wrapper that turns a record into a dict before `default` is asked (`cpython/record_dicts.cpp`) now also turns a table into its list.

**Test.** `test_json_does_not_give_it_to_default` in `tests/differential/test_table_as_list.py`, and `as_json` in `tests/system/test_second_tables.py`.

**Cost.** That table's records are all in the driver, as its text is. It was not timed.
