# promise-566: An empty result's table took no result after a backup of 0.4 was restored

**Found by** an independent tester (a model). No release had it.

**How it showed.** The first append to the restored table failed, as its columns were all `bool`.

**Cause.** The fix of loss-331 took a backup's silence for "no placeholder", but no earlier backup says either way.

**Fix.** A backup always says. Where it does not, an empty table of that shape is a placeholder, as it was in the cluster that was saved.

**Test.** `test_an_empty_result_s_table_takes_other_columns_from_a_backup_of_0_4` in `test_new_tables.py`, with a backup that 0.4 wrote.

**Cost.** None.
