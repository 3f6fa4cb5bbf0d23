# A late grant undid a later one once a save had filled its table

Found by an independent tester (a model). It was a gap in [an earlier fix](bug-a-late-grant-landed-on-the-next-table.md).

**How it showed.** A grant of `read` was held back, `none` was granted, and a save replaced the table, which had come from an empty result. The late grant then gave the right.

**Cause.** The log knew what a change sets by the table's id. That save gives the table a new id, but keeps its age and its rights.

**Fix.** It goes by the table's name, for retention rules too. **Test.** `test_a_late_grant_undoes_no_later_one_on_a_table_that_a_save_has_filled`, which fails without the fix. **Cost.** None.
