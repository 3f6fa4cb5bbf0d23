# hang-745: A driver's own work is lost with its node

**Open.** An independent reviewer (a model) found that one page promised a long job the loss of about a pass, and another said that a job that is mostly in its driver loses nearly all. Its answer is right.

**Cause.** A checkpoint holds the replies to the driver's calls. A new driver runs the job from the top, so what CPython computed between those calls is computed again.

No fix was built. These were considered:

| option | against it |
|---|---|
| save the interpreter's state | CPython cannot save running frames, generators or packages' objects in C |
| copy the process's memory | it needs the same addresses, libraries and descriptors on the other machine, and up to `job_memory_bytes` for each checkpoint |
| run a second driver on the backup node all along | it would work, and doubles the time and memory that every long job's driver takes |

**Test.** `test_a_long_job_keeps_the_work_of_its_driver`, an expected failure.
