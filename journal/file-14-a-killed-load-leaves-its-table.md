# An interrupted load or restore left its tables

Found by an independent tester (a model) for Ctrl-C in `load`, and by the project's own documents for a killed restore.

**How it showed.** The empty table stayed with its guessed columns, so a second try was refused or took the wrong types.

**Cause and fix.** Only the command itself dropped it. It is now part of a [draft](loss-1-a-failed-save-drops-others-writes.md), which nobody sees and the leader discards.

**Test.** `test_a_killed_command_leaves_no_table` in `test_new_tables.py`. **Cost.** What was staged keeps its room until `load_timeout`.
