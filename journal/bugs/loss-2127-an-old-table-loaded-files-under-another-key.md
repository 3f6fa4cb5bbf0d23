# loss-2127: An old `Table` loaded text files into a new table with another key

**Found by** an independent tester (a model).

**How it showed.** After the table had been made anew, `update` of a file overwrote a record that it did not name. Dicts were refused.

**Cause.** The program got only the table's name.

**Fix.** The client first asks for the table by its id, as it does for every other source.

**Limit.** The table can still be replaced between that request and the program's own.

**Tests.** `test_an_old_table_takes_no_file_under_another_key`.
