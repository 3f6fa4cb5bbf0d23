# hang-1036: Jobs timed out while Python was patched on some machines

Found by an independent tester (a model).

**How it showed.** One module of the standard library gained a comment on one of six machines. Every full scan that this machine drove waited out its timeout.
With one machine of each zone patched, jobs failed through every node. `status` showed nothing.

**Cause.** A holder refuses a round whose libraries are not its own, which is right. But nothing else knew who would refuse, and a range all of whose holders did had nobody to run it.
Time zones, environments, glibc, processors without FMA and builds all had the same fault.

**Fix.** [Crews, and borrowing](../rolling-upgrades.md). Three more ways for a patch to fail a job were found by reading, and mended with it:

- A change of files kills a node's drivers and workers. Three such kills of a driver, or four of a round's pieces, were blamed on the job. A package manager takes several seconds to replace its files.
- A node that kept a job's rows and was then patched refused them until the timeout. They now count as lost, and are moved or made again.
- A node that saw its files change kept its zygote, and so never agreed with one that had started on the new files. The zygote now goes too.

**Test.** `tests/jobs/crews_test.cpp`, and `test_patching_node_after_node_fails_no_job`, which patches real nodes in mount namespaces.
