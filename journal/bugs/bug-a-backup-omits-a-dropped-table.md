# A backup left out a table that was in its snapshot

Found by an independent tester (a model), who dropped a table while a backup listed 400 others. The backup succeeded without it.

**Cause.** The snapshot was fixed first, and the tables were then listed from the live layout, which skipped any that had gone.

**Fix.** The snapshot and the list of tables are taken at one instant. If one goes before it is described, the request fails and the command begins again.

**Test.** `test_a_backup_has_every_table_of_its_snapshot` in `test_new_tables.py`, which cannot force the race. It costs nothing.
