# wrong-2294: `to_pandas(columns=)` swapped named fields

**Found by** an independent tester (a model).

**How it showed.** With the fields `fee` and `amount`, `columns=["amount", "fee"]` gave each the other's values.

**Cause.** Names were put on by position.

**Fix.** If they are the parts' own names, they choose by name. Otherwise a part's name at another place is refused.

**Tests.** `test_columns_do_not_swap_named_fields`.
