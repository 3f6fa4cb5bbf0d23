# hang-204: One failed, full or hung disk failed jobs

Found by an independent tester (a model). The last two forms were found while the first were fixed.

| how it showed | cause | fix |
|---|---|---|
| every job that spills started again until its timeout | a failed spill blamed no node, and jobs ignored disks that were known to be bad | the loss blames its node, and `Recovery` excludes known ones from the start |
| with a full disk they got `LimitExceeded`, and with a hung one they stood still | one node's want of room was final, and a spill had no limit on its wait | `DiskFitness` makes both a loss, if another node has the room |
| `Internal` at the moment that a disk failed | `map_image` threw outside the worker's handler for pieces | the error is kept, and fails the piece that needs the file |
| (read in the code) no page files on a bad disk, and a driver's SIGBUS was final | nothing looked at the disk for them | paged work tries the disk first, twice a second, and after a failure |
| a paged job on the bad node lost its state until its timeout | a driver's page file, runs and broadcasts can be nowhere else | the node gives the job up, to its backup node or its client |

A node that keeps failing a job's checkpoints is also excluded; that has no test of its own. Kept addends are in memory, and results are written only with timeouts, so neither changed.

**Rejected, by reasoning.** To blame any full disk would pass a job that fits nowhere from node to node, as where all nodes share one disk. So the node first asks others for their room. To exclude every failing disk
would crowd a job onto one node when all are full.

**Tests.** `tests/system/test_jobs_on_failed_disks.py` shuts down, fills and freezes an ext4 image, under a worker's node and the driver's. `tests/jobs/bad_disk_test.cpp` does the like at each stage of a simulated job.
Before the driver could move, the three paged cases on its node failed at their timeouts.

**Cost.** A job starts again once, and a hung disk first takes `disk_timeout`. Each share of a paged job makes a trial write of one byte. There is one new message, `exchange.ask_room`. Speed was not measured.
