# A scan of many small ranges timed out, and loaded nodes seemed silent

Found by independent testers (models).

**The scan.** A page ended with its range, so 500 ranges took 500 requests, each of which fixed its snapshot again. The node now goes on through later ranges for up to 0.1 s and 256 KiB. If one
of them is down, the page ends before it. At the end of a large range this costs at most one more read, of 4,096 records. Test: `tests/system/test_long_reads.py`.

**The rest did not repeat.** Sixteen nodes of 512 MiB in four cells ran 40 regrouping jobs at once, with `job_memory_bytes` at 64 MiB, so that they spilled. On four cores of a busy machine that took 22 s, and
on one core 154 s. Every answer was right. No job got `Unavailable` or began again, and no round took a node for silent. Two causes of such symptoms were found apart:
[a lost order](bug-a-lost-order-is-never-sent-again.md) and [a missing spill file](bug-a-missing-spill-file-hung-its-job.md).

A second try put eight nodes in two cells on four cores, each node with all its processes on one core, and ran 40 jobs that regroup 1.5 million records. That took 22 s, and 46 s with all links
sharing 600 Mbit/s. Again every answer was right, no job began again or moved, no round took a node for silent, and the largest node had 520 MiB of 700. Links a hundred times slower
[do make nodes seem silent](hang-30-slow-links-between-nodes.md).

The job of 5.1 GiB under a limit of 4, `distinct_counts`, was run again at a quarter of that size. With 25 million records and a limit of 1 GiB, it grew its node by 319 MiB. With a limit of 256 MiB that was 484 on a
node of 6 GiB, and 330 on one of 512 MiB. So what passes a job's limit shrinks with the node's own budget, which held. It includes the first processes, sorting, and memory that is freed but not yet returned.

Two more leads changed nothing:

- A job goes on with a slow holder if it has lost state on all the others. Those may be behind a broken link, and using them would start the job again. One that lags, is silent or is hedged is passed over.
- `for x in window` inside a loop, over a deque of 30,000 items, runs a worker out of memory. The job then runs sequentially, and is right after 18 s. The release does the same, in 16.
