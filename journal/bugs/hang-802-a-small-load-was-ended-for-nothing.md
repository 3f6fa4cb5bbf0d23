# hang-802: A small paused load was abandoned for nothing

Found by an independent tester (a model). Ending a large killed load of another table was both needed and enough.

**Cause.** The same table ranked above any size.

**Fix.** The largest goes first, and one of the same table counts double.

**Cost.** None.

**Test.** `test_a_small_idle_load_of_the_same_table_is_spared`.
