# An interrupted load or restore left its tables

Found by an independent tester (a model) for Ctrl-C in `load`, and by the project's own documents for a killed restore.

**How it showed.** The empty table stayed with its guessed columns, so a second try was refused or took the wrong types.

**Cause and fix.** Only the command itself dropped it. It is now part of a [draft](loss-1-a-failed-save-drops-others-writes.md), which nobody sees and the leader discards.

Ctrl-C discards it at once. Once the last request is on its way, the command finishes and reports success instead, so that its status is true.
The script that first showed this sends its signal when the table appears, which is now the end of the load; the tests hold a request back instead.

**Tests.** In `test_new_tables.py`, `test_a_killed_command_leaves_no_table` and `test_an_interrupted_load_takes_all_back_or_reports_success`.

**Cost.** What a killed command has staged keeps its room until `load_timeout`.
