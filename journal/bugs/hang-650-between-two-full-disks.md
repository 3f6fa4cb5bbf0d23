# hang-650: A job was passed between two full disks

Found by an independent tester (a model).

**How it showed.** Of three nodes, two had full disks. A job that needed page files went from one to the other until its timeout, and the third never got it.

**Cause.** A driver gives a job up if any node has room, but it gives it to its backup node. That one was chosen by node ids alone, so two nodes could be each other's.

**Fix.** A job's copy says which nodes have given it up. Its next backup node is another, if one is as far apart.

**Rejected, by reasoning.** To prefer a node on the driver's own machine would let one machine's loss end the job. To rotate the choice by the number of takeovers needs no new field, but tries full disks again.

**Not covered.** Backup nodes are among the few near the job's first node. From the code it seemed that, if all of those are full, the job would go round until its timeout. In one trial with seven full disks of eight it did not: it ended in `Unavailable` after ten starts, and named a full disk.

**Test.** `test_a_job_is_not_passed_between_two_full_disks`, in `tests/system/test_jobs_on_failed_disks.py`.

**Cost.** One more field in `server.copy_job`, within protocol 5. The job starts again on each full node that it meets.
