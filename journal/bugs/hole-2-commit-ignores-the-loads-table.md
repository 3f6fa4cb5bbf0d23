# `commit` and `abandon` ignored the load's table

Found by an independent tester (a model), who also saw by reading that `commit` only counted the pages.

**How it showed.** A user with no right on a table committed or abandoned its load by naming a table of their own. Pages 0 and 2 committed as a load of two.

**Cause.** The right was checked on the table in the path, and the command went by the load's id alone.

**Fix.** `FinishLoad` and `AbandonLoad` name the table, and the log checks it. The pages must be numbered from 0 with no gap. The old commands keep their meaning, for old logs.

**Test.** `test_a_load_commits_only_through_its_table_and_with_all_its_pages` in `test_new_tables.py`. It costs nothing.
