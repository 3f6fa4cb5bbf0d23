# The audit did not name a second table that was refused

Found by an independent tester (a model).

**How it showed.** `audit --table secret` showed nothing of a job that was refused for naming that table. The refusal stood under the job's own table.

**Cause.** A refused request is recorded by its path. Only a job that had started named its second tables.

**Fix.** The request notes each second table before it checks the right. **Test.** `test_the_audit_names_a_second_table_that_was_refused`, which fails without the fix. **Cost.** None.
