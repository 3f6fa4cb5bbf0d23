# promise-814: A cancelled save was run again by its client, and made

Found by an independent tester (a model). A save was cancelled while its node could not reach the log. No release had this: it came with the fix of promise-731.

**Cause.** The node tried for 3 s to end the attempt in the log, and then reported `OutcomeUnknown`, which clients retry.

**Fix.** A cancelled save tries until its own timeout, and a node that is cut off does not send its client elsewhere.

**Test.** `test_stopped_saves.py`: `test_a_save_that_is_cancelled_while_the_log_is_away_is_not_sent_elsewhere`.

**Cost.** Its client waits until the log is back, or for its timeout. If the node stops meanwhile, the client still tries another: see promise-823.
