# loss-331: A user's table was taken for a placeholder

**Found by** an independent reviewer (a model), from the code.

**How it showed.** An append to a table that had never been written to, and had only `bool` columns, replaced the table and its columns.

**Cause.** The table that an empty result makes was known by that shape alone.

**Fix.** A table that a user declares with that shape begins at version 2 of its schema, which the log already refused to replace. So no format changes. A backup says which tables are placeholders.
Such a table of 0.4 cannot be told apart: it stays a placeholder in its cluster, and, since promise-566, in a restore.

**Test.** `test_only_an_empty_result_s_table_takes_other_columns` in `test_new_tables.py`.

**Cost.** None.
