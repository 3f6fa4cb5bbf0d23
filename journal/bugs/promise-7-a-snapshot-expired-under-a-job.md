# A snapshot could expire under a running job

Found by an independent tester (a model). A job's node renews a lease through the commit log, and the leader ended leases by its own clock. After the log had lacked a majority, or the
leader had been paused, for `snapshot_retention`, its first act could be to end leases that nobody had been able to renew.

That clock now runs only while the node is awake and leads, or sees epochs arrive. The same clock times out idle loads. The cost: after a change of leader on an idle cluster, old versions
and idle loads may stay for up to one more period.

Test: `Replicas.ALeaseOutlastsATimeInWhichItCouldNotBeRenewed`.

## What is left

- A node that is cut off from a working log for two minutes still loses its lease, and its job gets `SnapshotExpired`. The others cannot tell it from a dead one.
- A kept result lives in its node's memory. The handle from `submit` runs the job again at the same snapshot if the node goes first (`tests/system/test_long_reads.py`). Picking it up by id after a
  restart gets an error that says so, which the same file tests. Keeping results on disk was not attempted.
