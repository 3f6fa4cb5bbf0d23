# wrong-1944: `save` puts named fields into each other's columns

**Found by** two independent testers (models). This also covers three refusals of sound results (part of promise-1948).

**How it showed.** An append of `{account: {"declines": 2, "payments": 100}}` was refused with the advice to name the columns as the table's. With `columns=list(table.columns)` it stored 100 declines and 2 payments.
Dicts with the same keys in another order "do not all have the same fields". Text for a `decimal` column was refused, though a write takes it. And a table that the mode `create` had made refused None later, against the guide.

**Cause.** `columns` went by position even where it held the fields' own names. Names were compared as lists. A column's type was settled before the table's was looked at. Columns were left open only in the other modes.

**Fix.** If `columns` has the named fields' own names in another order, they go by name. Any other use of a field's name for another column is refused, as it may be meant either way: `{k: {"a": 1}}` with `columns=["a", "b"]`.
Entries are matched to the first by name, and a refusal shows both lists. A column's types are collected, and fitted to the table's column if there is one. Every new table allows None outside its key.

**Test.** `test_fields_go_by_their_names`, `test_a_decimal_column_takes_text_as_in_a_write` and `test_a_new_table_takes_none_later` in `tests/system/test_saving.py`.
