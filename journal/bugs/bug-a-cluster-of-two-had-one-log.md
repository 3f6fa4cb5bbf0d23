# A cluster of two lost everything with one disk

Found by an independent tester (a model).

Two nodes keep two copies of every range, but the log had one member. When that node lost its disk no table could be read again, and `trust-disks`,
which every error advised, did nothing.

The second node now copies the log as a learner. If the voter answers with a shorter log, `trust-disks` makes the learner the only voter. The learner is also a
witness for the voter's disk after a reboot, so the two come back from a power cut even if the only seed of both is the voter.

Two voters would have needed no operator in some cases. But the log would then stop with either node, so that a dead one could not be replaced, and the loss of the
second node's disk, which mends itself today, would need `trust-disks` too. The price of a learner is that a commit does not wait for it, which is why the operator must accept a loss.
[Batches do wait](bug-a-learners-replicas-outran-its-log.md).

`test_cluster_of_two_goes_on_without_the_disk_of_its_voter` shows it.
