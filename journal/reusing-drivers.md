# A driver for more than one job

**Problem.** Compiled source on a small table should answer in 5 ms, and took 10 to 15. A profile of 400 such jobs gave
each 18 ms of processor time in its driver and 4 ms in the zygote. Over half was the kernel: the fork, 1,900 page
faults and the exit. The rest was cold code and caches.

**Why each job had its own process.** A job can change the standard library (`math.pi = 3`, `decimal.DefaultContext`),
and the next job's answer must not depend on that.

| option | |
|---|---|
| A fork for each job, warmed by a rehearsal | what there was: 9.7 to 14.9 ms over nine jobs |
| Restore all writable memory afterwards | only reasoned about. Comparing about 25 MB would take over 2 ms, the allocator's mappings change, and it wipes the caches that make reuse pay |
| Reuse only for the same source | only reasoned about. Analysts edit between runs, and one job with other parameters can still leave a trace |
| Prove from the source that it changes nothing shared | not sound: any method call may change its object |
| **Check afterwards** | 4.2 to 7.3 ms |

The zygote lists every mutable object that `sys.modules` reaches, and keeps them alive so that no address comes back.
After a job the driver hashes what each of them points to, through `tp_traverse`, along with the few settings that
live in C. If the digest has changed, or the job imported a module that is not preloaded, or memory grew by 48 MiB, the
driver ends. The check takes about 1.2 ms, after the answer has left. A driver serves one user, so the check guards
against accidents and is not a wall.

Three things changed the digest on every job until they were dealt with: the caches of `re` and `typing`, which are
now emptied; those of abstract classes, which are left out in favour of `abc.get_cache_token()`; and our own guard on
`random`, which made a new function each time.

**A wrong guess.** I expected the garbage collection between jobs to be free, as the library's objects are frozen. Each
job leaves its record class behind, so after 1,000 jobs a collection took 2 ms. Survivors are now frozen too.

Loop analysis was then half of what a warm driver did before its first round, 0.8 ms a loop. It reads live values in many
places, and a key that missed one would give a wrong answer; [a later cache](fixed-costs.md#plans) found a way round that.

Figures are medians of 40 runs on 3 nodes and 20,000 records, on 12 otherwise idle threads.
