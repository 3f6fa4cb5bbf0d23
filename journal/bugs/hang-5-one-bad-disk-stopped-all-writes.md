# One bad disk stopped all writes

Found by an independent tester (a model).

**How it showed.** With one full disk, or one sync that never returned, a cluster of five refused every write once it held
`max_untrimmed_bytes`. `status` showed five nodes up and nothing short.

**Causes.**
- A node that could not flush stopped following the log when its memory was full. So it never learnt that its ranges had left, and its heartbeats held the trim epoch for good.
- Nothing timed a disk's operations, so a hung disk never counted as failing.
- A failing holder still counted as a whole copy, so with no spare node it was never given up, and its ranges were never parked.
- A disk counted as failing for only two seconds after each error, and only the balancer was told.

**Fix.** Such a node follows the layout without the records. An operation that runs for `disk_timeout` makes the disk failing, and `DiskWatch`
keeps it so until a trial write succeeds. Its copies count as lost for trimming and for `status`, though they can still be copied from. Every node hears
which disks are failing: writes and new tables avoid them, and `status`, `/ready`, `/v1/nodes` and the metrics show them.

**Tests.** `tests/balance/bad_disk_test.cpp` (3, 5 and 12 nodes, full and hung, on the leader too) and `tests/system/test_trouble_reports.py`.

**Cost.** A disk that takes over 15 s for one operation loses its ranges, even if it is only slow. Time in a queue does not count.

**Not taken.** Leaving a failing node's replicas out of its report was simpler, but then a range whose three disks are full could never be copied to a new node.

**By loads.** Another tester (a model) filled a disk with loads, and it never counted as failing: only intake files and flushes reported their errors, and the parts of a load are neither. A part that cannot be staged
now does too. The trial must then be as large as that part, up to a quarter of the disk, or a disk with room for a chunk and not for a part would seem sound a moment later.
`test_a_disk_that_loads_have_filled_counts_as_failing` shows it.
