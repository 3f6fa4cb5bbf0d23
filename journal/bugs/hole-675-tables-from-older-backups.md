# hole-675: Tables from a backup of 0.4 count for nobody

The remainder of [hole-569](hole-569-restored-tables-escaped-their-makers-quota.md), which an independent tester (a model) found. 0.4 restored them in the same way.

**Open.** Such a backup is the same whether a user made the table or was given `admin` on it, so no restore can tell. A guess would refuse writes that work today.

**Test.** `test_a_table_from_a_backup_of_0_4_counts_for_its_maker`, an expected failure.
