# promise-2123: A `Table` refused a column that another client had added

**Found by** an independent tester (a model).

**How it showed.** After somebody else's `add_column`, `get` gave the column, and writing that record back failed for good with "unknown column".

**Cause.** Writes and small updates were packed by the columns that the object had when it was opened.

**Fix.** At an unknown column the client reads the table's description once, and packs again.

**Tests.** `test_a_column_that_another_client_added_can_be_written` in `tests/system/test_table_commands.py`.
