# loss-2127: An old `Table` loaded text files into a new table with another key

**Found by** an independent tester (a model).

**How it showed.** After the table had been made anew, `update` of a file overwrote a record that it did not name. Dicts were refused.

**Cause.** The program got only the table's name.

**Fix.** The client first asks for the table by its id, as it does for every other source. That alone left a moment before the program's own request, so the program gets the id too, and neither takes nor makes another table.

**Cost.** One more request. `Table.load` of text needs a program as new as the client.

**Tests.** `test_an_old_table_takes_no_file_under_another_key` and `test_a_table_that_goes_as_its_load_begins`.
