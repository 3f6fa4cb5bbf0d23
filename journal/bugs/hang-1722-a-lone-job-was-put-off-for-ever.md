# hang-1722: A lone job was put off until its timeout

**How it showed.** On a node of 400 MiB with a table of 600,000 fresh records, a job that brought a large dict to its driver was put off eight times in 25 s, with no other job.

**Cause.** A job was told that it is too large only if it had a third of the budget. But the node's own 145 MiB, the zygote and 23 MiB for each process left it less than that, and waiting frees none of them.

**Fix.** A job is also told once it has found no room for 4 s, each time with no large rival, no large requests, and no other job's rows or results on the node. The error names `node_memory_bytes` too. Like any such error, it first makes the job hold more, or use page files, with which some finish.

**Not chosen.** Telling it at once: a flush, or memory that is freed but not yet returned, would then fail jobs that fit a moment later. Counting its restarts: the cause may be on a holder, and may be other jobs.

**Cost.** A job that meets two large compactions, over 4 s apart, can be refused where it would have run later.

**Test.** `test_a_lone_job_that_does_not_fit_beside_its_node_is_not_put_off_for_ever`, which without the fix waited out its 180 s.
