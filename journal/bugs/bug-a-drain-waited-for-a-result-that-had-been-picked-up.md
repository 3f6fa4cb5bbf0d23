# A drain waited for a result that had been picked up

Found by following the operations guide: `run --detach`, `result`, `restart` and `drain`. It was in no release.

**How it showed.** The node stayed listed as draining, for a result that nobody wanted. It would have left after `forget_after`, an hour.

**Cause.** Picking a result up ended the time for which its node stays, but left it marked as unclaimed. A node that stops writes that mark to `job-results`, and its next start worked the time out from it again.

**Fix.** Reading the last part clears the mark. It costs nothing.

**Test.** `test_a_drained_node_does_not_stay_for_a_result_that_was_picked_up`, with the restart before and after the pick-up. The second order failed without the fix.

## Picked up from another node

After a restart of its node, two nodes count a result as their own: that one reads it from its disk, and its backup node has taken it over. Only the one that served it cleared the mark, so a drain of the other still waited.

| option | verdict |
|---|---|
| a node stays only for the results that it made | not built. That node waits too, if it was down while the result was picked up |
| a result that was taken over is written as claimed | not built. The mark also keeps small jobs from pushing the result out |
| a drained node asks the others | not built. No reply between nodes has the mark |
| **tell every node that may have it** | built. The notice is a read at the result's end, so no message changed |

A node that is down misses the notice. So it is sent again when a copy reaches a node that has that result with the other mark, as a restarted node's copy does, and when a copy was on its way during the pick-up.
It costs up to 12 small messages for a result that nobody was waiting for, and nothing for other jobs. A notice is not acknowledged: if the network drops it, the drain waits for `forget_after` at most.

`test_no_node_stays_for_a_result_that_was_picked_up_from_another` has four orders of stops and the pick-up. Three failed without the fix.
