# Errors named the wrong timeout, or the wrong cause

**Found by** the project's own documents ([separate machines](../separate-machines.md), [history checker](../history-checker.md)).

**How it showed.** A job with a timeout of 60 s was told that it had not finished within 1.99 s. Another got `Unavailable` with every node up.

**Cause.** After a retry, the node knew only the time left, and named that as the timeout. And any one refusal in the last 2 s turned a timeout into
`Unavailable`, even after another holder had read those keys.

**Fix.** A retry says how long the earlier attempts took (`Chunkwise-Waited`). A range is blamed only if its keys are still missing, and have been refused
for 2 s or a quarter of the timeout.

**Tests.** `Retries.ASecondAttemptNamesTheWholeTimeout`, `Retries.APassingRefusalIsNotBlamedForATimeout`, and
`test_a_second_attempt_says_how_much_of_the_timeout_is_gone`.

**What failed.** Having the client put a sentence in front of the message left the wrong number in it.

**Cost.** None.

A tester later saw a save name 0.125 s for its timeout of 2: the time lost in asking a silent node for the epoch was left out. It now counts (`test_a_save_s_timeout_counts_the_wait_for_its_epoch`).
