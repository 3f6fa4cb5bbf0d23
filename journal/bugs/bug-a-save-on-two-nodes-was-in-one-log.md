# In a cluster of two, a save was acknowledged while one log had it

Found by an independent tester (a model). With the second node's log unwritable, a save's commit rightly failed to see its copy made. The job then asked the log what had become of the attempt,
the voter answered alone, and the failure became a success. The records went with the voter's disk.

Whatever acknowledges a batch now waits for that copy: a save that is settled or repeated, a load's repeated commit, and a restore's last step. Otherwise it gets `OutcomeUnknown`.
[Other changes](bug-changes-on-two-nodes-were-in-one-log.md) followed.

Test: `tests/system/test_saves_on_two_nodes.py`, which covers the settled save. A healthy cluster pays nothing, except that a restore on two nodes waits for one more sync.
