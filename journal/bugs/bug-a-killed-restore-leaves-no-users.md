# A restore that was killed at its end left tables without their users

Found by an independent tester (a model), who held back the request that imports the users and killed the command. The tables were there, so a second run was refused.

**Cause.** Users were imported after the tables had appeared.

**Fix.** They are imported before, with rights on the draft's tables, so publishing is the last step. A second run finds those users without tokens, and gives them their rights on its own tables.

**Test.** `test_a_restore_that_is_killed_at_its_end_can_be_run_again` in `test_new_tables.py`. **Cost.** A restore that fails at its last step leaves its users, with no tokens.
