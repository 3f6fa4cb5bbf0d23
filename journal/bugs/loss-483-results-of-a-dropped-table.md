# loss-483: Any purge or restart cost the results of a dropped table

Found by a model, by reading. A kept result of a table that had been dropped or replaced was forgotten at a purge of any other table, and whenever its node took a whole layout, as at a start.

**Cause.** The layout did not say whether a dropped table had been purged, so `JobBook::ban_on` assumed it.

**Fix.** It asks the list that the fix for hole-380 keeps. Only for a table that is not among the last 1,000 to be purged and dropped does it go by the older ones' epoch.

**Cost.** None.

**Test.** `test_purge_faults.py`: `test_a_dropped_tables_result_stays_unless_that_table_was_purged`.
