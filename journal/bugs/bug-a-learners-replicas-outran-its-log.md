# In a cluster of two, the replicas outran the copy of the log

Found by an independent tester (a model).

**How it showed.** The voter lost its disk, and the operator ran `trust-disks`. The second node stopped at every start, with "replicas are of another history", so no table could be read.

**Cause.** The voter commits alone. The second node heard of epochs through replies and deliveries, and saved them in its manifest and its landmark, whether or not its copy of the log had them.
When it went on from that copy, its own files named epochs that the log lacked. For the same reason an acknowledged write could be missing.

**Fix.** A lone voter holds back its answer to a learner until that learner has synced the epoch in it, and such a node takes no delivery beyond what it has been answered. So all that it saves is covered by its own copy.
The voter also acknowledges a write or a load only once a learner has it. Both nodes store those anyway. [Other changes](bug-changes-on-two-nodes-were-in-one-log.md) followed.

**Not taken.** Holding back only the manifest leaves the landmark, and the running process, ahead of the log. Cutting replicas back at `trust-disks` cannot undo merges and drops.

**Test.** `test_cluster_of_two_goes_on_from_a_copy_of_the_log_that_fell_behind`.

**Cost.** Only with one voter and a learner: a write waits for both logs' syncs, and the second node reads the log once for each delivery. The median of 300 one-record writes went from 2.9-3.3 ms to 3.7-3.8 ms, in three runs each by turns on a busy machine; reads were unchanged.
While the second node cannot write its log, it answers nothing, and writes get `OutcomeUnknown`.
