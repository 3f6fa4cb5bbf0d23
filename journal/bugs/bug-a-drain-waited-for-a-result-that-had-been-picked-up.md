# A drain waited for a result that had been picked up

Found by following the operations guide: `run --detach`, `result`, `restart` and `drain`. It was in no release.

**How it showed.** The node stayed listed as draining, for a result that nobody wanted. It would have left after `forget_after`, an hour.

**Cause.** Picking a result up ended the time for which its node stays, but left it marked as unclaimed. A node that stops writes that mark to `job-results`, and its next start worked the time out from it again.

**Fix.** Reading the last part clears the mark. It costs nothing. The backup node is not told. By reading, one that has taken the result over, and is then itself restarted and drained, can still wait for it.

**Test.** `test_a_drained_node_does_not_stay_for_a_result_that_was_picked_up`, with the restart before and after the pick-up. The second order failed without the fix.
