# A retention rule that was refused was set all the same

Found by an independent tester (a model), who cut the network just after the commit. The client got `Unavailable`, and the rule deleted every record.

**Cause.** After the commit, the route read the log again to describe the table, and passed that read's failure on. The command line also called an unanswered change `Unavailable`.

**Fix.** Nothing after a commit can fail: the table is described from the node's own view. The command line says `OutcomeUnknown` for every change that went unanswered.

**Test.** The cases `add_column` and `set_retention` of `test_changes_once.py`, which answer after the table has gone. The cut itself is shown only by the tester's script. It costs nothing.
