# A table matched no sequence pattern, and equalled nothing

Found by an independent tester (a model). `match txns: case [first, *_]` took `case _`, and `txns == ledger` and `txns[:] == txns` were False. Release 0.2 had it.

The table's class was registered as a `Sequence`, which sets the flag that `match` asks for only on mutable classes. It had no comparison, so `==` went by identity.

It now has the flag, and all six comparisons are those of a list of its records (`compare_table` in `frontend/hooks/table_object.cpp`). That covers second tables.
Slices were real lists already. It still hashes by identity, where a list would raise, since jobs give it to cached functions.

Cost: `==` counts the records, and builds the list in the driver only if the lengths agree. An ordering always builds it. It was not timed.

Test: `test_a_table_matches_and_compares_as_a_list` in `tests/system/test_tables_compared.py`.
