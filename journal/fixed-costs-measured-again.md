# Resets, system calls and writes, measured again

**Problem.** A job's fixed cost should be 7 ms with 300 users, and writes should cost a tenth. **Both are still missed.** This entry has what was measured, and what is worth trying next. The set-up is that of [hurried code](hurried-code.md).

## Where a light job's time goes

On 2,000 records a job takes 16 ms: 9.7 in its driver, 4.1 in the nodes and 2.6 in workers. Resets are 2.2 of the driver's and 1.1 of the workers', half for the kernel's search and half for copying.
On 3.75 million, a light mix takes 41 ms a job, and resets about 7 of that. A job costs only 1.4 resets of workers, so there are few to save. But a busy worker has 9 to 20 MB of heap to clear, as a page stays until a trim finds it unchanged.

| a cold page of 4 KiB, by a small program | µs |
|---|--:|
| the search, if it must tell a file's page; if not | 0.15; 0.02 |
| the same, with the checkpoint's file in huge pages | 0.08 |
| clearing it; copying it back | 0.3 to 0.7; 1.1 |
| giving it up, and the fault that brings it back | 3.3 |

| option | outcome |
|---|---|
| **search the wide gaps between saved runs without asking for files** | kept. The heap grows there too, and not only at a mapping's end. A worker's search fell from 0.55 of its copying to 0.45, in one profile each |
| huge pages for the checkpoint (`MADV_COLLAPSE`) | making one took 56 ms in place of 18, to save 0.2 ms a reset. Not built |
| trim at every fourth reset | by the table above it gains for pages used in under a fifth of turns, and loses for the rest. Not built |
| reset an idle worker ahead, after 100 ms without jobs | written, and dropped untimed. It saves no processor time, helps only a node that is idle anyway, and makes what a worker holds depend on a timer |
| one checkpoint in the zygote, which all its children share | only reasoned about, and the best lead. It would save 20 MB and 18 ms for each process, and the search would find its pages in the cache: 0.02 µs. Memory's accounts would have to change |

## System calls

A node makes about 110 for such a job, but they are not its cost. Of the nodes' samples, 67% are outside the kernel, and 14% are sending and waiting.
The calls that could go (`epoll_ctl`, `ioctl`, the timer and the thread's clock) are 3% together, or 0.1 ms a job. They were left.

Looking at the library's files was another 3%. The kernel now tells of changes (`worker/folder_watch.h`), and an idle node makes about 30 `stat` calls a second in place of 1,700.
Each file is still looked at once a minute, and every second on a network's file system if the kernel refuses a watch, or if it is mounted by itself. I missed that last case at first, and the tests that mount a zone passed only by the slow look. An idle node's 17 to 24 ms a second did not visibly change: it is wake-ups, about 160 a second.

A node also walks all its kept jobs to tend their copies (`JobBackups::tend_forever`). After some thousands of submitted jobs that was 5% of its time.

## Writes

With a tenth of the records fresh and 1,500 more a second, the light mix took 51 ms a job against 41, and 67 to 80 while ranges were being rewritten. Of the 10 ms, 5.5 are in the nodes and 3.3 in workers, where spreading replaces widening.
Deltas are kept only for copies that are read, so [keeping to one copy](cold-reads.md#one-copy) should lower the nodes' part. That was not measured.

## The first sum after a back-fill

On 4 million records and nodes of 512 MiB it took 9 to 10 s, and 23 to 26 s of processor time. The readers' share of memory is too small to resolve the column, so the job waits for all three copies to be rewritten, at 2 µs a record.
I let flushes that a reader waits for go first, and the sum still waited for all of them. Probably a holder that waits is given up, and the others are asked too. That was removed without a run of the old build beside it.
The cure is a layer that holds only the updated columns, which is a change of the segments' format.
