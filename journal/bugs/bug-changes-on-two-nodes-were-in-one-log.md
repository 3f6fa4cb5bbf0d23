# In a cluster of two, drops and revocations were acknowledged while one log had them

Found by an independent tester (a model), by reading.

**How it showed.** With the second node's log unwritable, a drop, a new table or column, a rule, a presplit, a grant and a revocation all succeeded. After the voter's disk was lost, `trust-disks` would have undone them.

**Cause.** Only batches waited for [the learner's copy](bug-a-learners-replicas-outran-its-log.md).

**Fix.** Every change that a client asks for waits for it, and otherwise gets `OutcomeUnknown`. A drain of the other node does not, since that node may be dead. Nor does giving up a load or a draft, which no reader can see.

**Test.** `test_no_change_is_acknowledged_while_one_log_has_it`.

**Cost.** On two nodes such a change waits for one more sync. While the second node is down it takes effect on the first, but its client is told that the outcome is unknown.
