# hang-14: A job got page files by chance, and can pass its limit for a moment (partly open)

[A test that failed now and then](hang-15-jobs-that-cannot-fit.md) showed it: the same job finished once, and got `LimitExceeded` the next time.

**Cause.** Only a piece of a scratch table earned page files. If one block barely fitted, chance decided whether the job got that far or ran out while it wrote its rows.

**Fix.** Any round of a loop whose state can be regrouped earns them. A loop that merely hoards still gets none. It was not enough to ask whether the pass had regrouped, as its first round
can run out before that is decided: 1 of 15 runs still failed, where now none of 40 did. Test: `test_a_job_that_page_files_can_hold_always_gets_them`.

**Cost.** Such a job that cannot fit at all starts a third time before it is told. A test demanded the error for a list of 450 MB, which now gets its answer, so it has one of 1.2 GB.

**Still open.** Memory is sampled every 10 ms, so a process can pass the limit meanwhile (`test_a_job_never_has_more_than_its_limit`). The kernel's slack was cut from 128 MiB to 8 as a trial,
with seven ways of allocating, nine sizes and four runs of each under a limit of 64 MiB. Jobs of 72 MiB then never finished, where 4 of 28 runs had. But chance only moved: one of 60 MiB in small objects and one of 66 MiB of zeros each finished once in four.
It was not kept, since that limit is for each process, and counts reserved addresses. A count in CPython's allocator would miss packages' own allocations, and the sum over processes. A cgroup for each job would be exact, but needs rights that a node may lack.

No exact way without such rights was found, and none was built. A page becomes resident when it is first touched, which is no system call, so only the kernel's own accounts can stop a process at a byte. All that a process can be
made to ask for is addresses, and a limit on those would refuse jobs that work today, such as one with a large `np.zeros` that it hardly touches. The kernel's high-water mark could fail a job afterwards, but it counts mapped files,
is for one process, and prevents nothing. And even an exact sum depends on which pieces happen to run at once.
