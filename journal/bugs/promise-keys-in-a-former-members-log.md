# A purge left keys in the log of a node that had lost its vote

**How it showed.** In a history on 20 nodes, a purge left 75 of 4,704 expired keys on the disks, and a later one 140. An earlier check had put such keys down to the bounds of ranges, which the manual excepts.
But this table had 7 ranges. Sorted by file, 71 and then 134 were each in the `commit-log` of a single node, and the same ones outlasted three purges. No record was lost, and no answer was wrong.

**Cause.** The log's state has the least and the greatest key of each intake chunk that is not yet trimmed. A purge had each node write its file anew from the state that it had applied.
No leader sends anything to a former member, so its state stayed as it was when it lost its vote, for good. A member that lagged by over 3 s passed in the same way.

**Fix.** The file must now start from a state that is newer than the purge's trim. A node that is behind asks the leader for its snapshot, and installs that as any follower would. The leader gives none to a member, which catches up as usual.

| not chosen | why |
|---|---|
| remove a former member's file | it testifies with that log against old disks, and would count as blank if it were given a vote again |
| seat it as a learner for a while | the leader does not know who has an old log, and the balancer would have to agree |

It costs one message with the log's state, for each former member and purge. `commit-log-damaged` and `manifest-unread` hold keys too, but are kept for the operator, so the manual now lists them as exceptions.

**Test.** `test_a_purge_reaches_the_log_of_a_node_that_has_lost_its_vote` fails without the fix, after a kill and after a pause. It also gives the node its vote back.
