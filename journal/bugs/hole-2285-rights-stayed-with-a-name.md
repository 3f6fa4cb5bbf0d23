# hole-2285: A table that was restored under another name took that name's rights

**Found by** an independent tester (a model), in the fixes of [users](../users-in-the-log.md).

**How it showed.** `restore --table cards --as summary --users` gave the cards to the readers of the backup's `summary`.

**Cause.** A backup has rights by name, and only the table was renamed.

**Fix.** The rights are renamed with it.

**Test.** `test_rights_follow_a_table_to_its_new_name`.
