# An interrupted load or restore left its tables

Found by an independent tester (a model) for Ctrl-C in `load`, and by the project's own documents for a killed restore.

**How it showed.** The empty table stayed with its guessed columns, so a second try was refused or took the wrong types.

**Cause and fix.** Only the command itself dropped it. It is now part of a [draft](loss-1-a-failed-save-drops-others-writes.md), which nobody sees and the leader discards.

Ctrl-C discards it at once. Once the last request is on its way, the command finishes and reports success instead, so that its status is true.
The script that first showed this sends its signal when the table appears, which is now the end of the load; the tests hold a request back instead.

**Check.** 225 loads and restores on three nodes, small and bulk, into new and existing tables, got SIGINT, SIGTERM or SIGKILL at a random moment. Each left nothing or everything, and after SIGINT the status always said which.
15 that SIGTERM or SIGKILL ended after their last request had loaded everything. No range was left, and in a shorter run the disks were empty again 80 s after the last table was dropped.

**Tests.** In `test_new_tables.py`, `test_a_killed_command_leaves_no_table` and `test_an_interrupted_load_takes_all_back_or_reports_success`.

**Cost.** What a killed command has staged keeps its room until `load_timeout`.
