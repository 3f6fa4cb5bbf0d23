# wrong-752: A table's text was an address

Found by an independent tester (a model). Release 0.4 has it too.

**How it showed.** `print(txns)`, `f"{txns}"` and `json.dumps(txns, default=str)` gave `<chunkwise.Table object at 0x...>`.

**Cause.** The class had no `repr` of its own.

**Fix.** Giving the list's text would not do, as `json`, `pprint` and `reprlib` treat a list otherwise than an object with the same text. So a job that asks for the text of a table, a stretch
or a second table starts again, and is given real lists. Lazy and held collections were right already. An iterator's text holds an address in CPython too, and still names the table's own class of iterator.

**Test.** `test_its_text_is_that_of_what_it_stands_for` in `tests/differential/test_table_as_list.py`, and `as_text` in `tests/system/test_second_tables.py`.

**Cost.** Such a job has all the records of all its tables in the driver, and ends in `LimitExceeded` if they do not fit. It was not timed.
