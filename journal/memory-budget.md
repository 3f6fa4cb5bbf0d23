# One memory budget for each node, and heavy jobs in order

## The problem

`job_memory_bytes` was 4 GiB on any machine, and nothing bounded the sum of jobs or the node's own process. On machines of 4 GiB one job
like `longest_quiet_spell` (records listed by merchant, one of which has 7%) grew a node to 3.5 GiB, and the kernel killed it. And of 120
heavy jobs with one timeout nearly none finished, where 40 did.

These looked like one fault, and were two. The 120 were not short of memory. They shared the cores evenly, so all would have finished
together, after the timeout.

## Why the node grew

A table of 5 million records with 80% under one key showed it on one machine: the node's own process reached 952 MiB.

| guess | test | result |
|---|---|---|
| a piece's runs reach the node in one message, which is held three times | send runs in parts of 8 MiB | 982 MiB: wrong |
| | page faults by call stack, with `perf` | the copies are in decoding, dealing, appending, writing the segment, reading a page and encoding it twice |

The hot key's whole list is **one row** of the held dict. A row cannot be cut into waves, so it is copied about eight times on its way, and
freed memory is kept for 2 s. A row is now refused above a twentieth of the budget, as `kOutOfMemory`, and steps of dealing and sorting take
their room from a semaphore. The parts stayed, since messages are now bounded by the budget too, and runs of many rows must pass.

That bounds the node, but does not make such a job fast: for that a held list would have to be many rows.

## Reserving or measuring

| option | why not, or why |
|---|---|
| reserve `job_memory_bytes` for each job | two jobs a node, when most need 20 MiB |
| a cgroup for each node or job | needs a delegated hierarchy, which a laptop or a container rarely has. And the kernel chooses the victim |
| **reserve what is known, measure the rest** | requests know their size, and wait only for each other. Job code gets what is left, and the youngest gives way |

A job that is crowded out starts again, which every job can. It then waits for twice the room, so no size has to be estimated.

Three things went wrong on the way:

- A driver that had finished, and was still freeing 200 MiB, made the next job look too large for the node. A job is now blamed only if no
  other large one has been seen for a second.
- "The job with the most results goes on" let identical jobs all go on. It is now the first to come.
- Killed processes were forgotten before they had ended, and waiting drivers filled the budget. Counting the former and putting off the
  latter took three nodes with 1,227 MiB between them from a peak of 1,936 MiB to 986, and the worst wait of a short job from 6.6 s to 1.7.

## The order of heavy jobs

Only the last of these was built.

| option | why not, or why |
|---|---|
| a few heavy places on each driver's node | the number running grows with the cluster, and every node holds rows for all of them |
| first come, first served at each holder | a job of a second waits for one of an hour |
| classes by work done, each with its places | jobs just over a class's edge all do most of their work before any finishes |
| **wait for older jobs that are under 16 times as heavy** | equal jobs do a sixteenth of their work out of turn, and nothing is estimated beyond one round |

Only jobs that are running on a node hold others up there, so nodes need not agree on the order.

The same user's short job still waited up to 5 s at first. Held rounds had arrived long before, so their pieces were due ahead of it. They now
go in the long line. Held rounds do not count as a flood either, which would put the user's short jobs in the background.

## Figures

Three nodes on four cores of a busy machine. Each heavy job puts 3 million pairs in a set, and takes 1.7 s alone. A one-record job runs
beside them. One run each, so only large differences count.

| | before | after |
|---|--:|--:|
| right answers in 70 s | 40, of 40 sent | 38, of 120 sent |
| worst wait of the same user's short job | 39.6 s | 1.2 s |
| worst wait of another user's | 0.15 s | 0.16 s |

With the three nodes in one cgroup of 1.5 GiB, default settings, and 120 jobs with a timeout of 45 s:

| | before | after |
|---|--:|--:|
| processes that the kernel killed | 58 | 0 |
| right answers | 0 | 8 |
| worst wait of the same user's short job | 18.5 s | 1.7 s |

One job alone took 3.3 s there, so 8 is about 60% of the best rate.

On 16 one-core machines of 4 GiB with default settings (a budget of 3,187 MiB) and 20 million records, 40 heavy jobs of seven kinds were
sent at once. The machines' speeds vary, and their network shares the core. Answers were compared only between runs of the same job.

| | |
|---|--:|
| nodes or processes killed by the kernel | 0 |
| the most that a node used, with its processes | 2,814 MiB |
| jobs that finished | 37, within 139 s |
| `longest_quiet_spell`, three times | timed out at 360 s, after a restart to hold more |
| a light job beside them, of the same user: p50, p99, worst | 0.02 s, 0.97 s, 4.6 s |

Nine attempts started again because a node seemed silent, and clients sent about 20 jobs again to another node. The cause is not known.
In an earlier trial with a heavier mix, the node gave memory back to the system on its own thread; its longest turn was 0.95 s. That is now done aside.

In those runs one job's results could have an eighth of the budget. With that, the hot-key table above took a node with 1,400 MiB to 1,326,
as merging multiplies them. With a sixteenth, the most was 1,087.

Forty clients with a short histogram got 334 to 353 answers a second before and 301 to 393 after, with a p99 of 0.21 to 0.23 s and
0.24 to 0.36 s (three runs each, in turn). Other changes came between the two builds, so the worse p99 is not pinned on this one.

## Large records and results

A `get` reserved 1 MiB and was charged its true size only once it had the record, and after a second's wait it gave even that back. Holders
reserved nothing. A record may have many fields of 16 MiB, so a burst took a node to twice its budget.

| option | why not, or why |
|---|---|
| reserve the largest legal record | a few `get`s at a time, when nearly all need 100 bytes |
| ask for the size first | a second round trip for every read |
| **say how much room there is, and get the page or its size** | small reads cost what they did. A large record is read twice |

A read that is slow, as when its range is down, asks again with almost no room, so it can wait without holding memory or overrunning it.

The holder judges a read by its blocks' footers. It has a share of its own: in the clients' share, a request that holds memory would wait for
its own node's holder. It keeps a sent page's memory until the asker says that it has arrived, since many askers' replies would
otherwise pile up in its sockets' queues. Waiting for those queues to drain was not built: one paused peer would stop all large reads.

Four copies made one scan fill a small `request_memory_bytes`. That showed that users who hold nothing were served oldest first, so one
user's twenty unread scans kept another out for 40 s. They now take turns.

Results that are not streamed were collected without any bound on their sum. Now all but the oldest wait.

Four nodes of 1,024 MiB, and 32 requests at once for a record of 60 MiB, or a result of 100 MiB. One run each, on a busy machine:

| the most that a node used, MiB | before | after |
|---|--:|--:|
| `get` | 1,939 | 389 |
| `scan`, as JSON | 2,422 | 637 |
| `export` | 1,959 | 448 |
| a job's result | 916 | 902, most of it in drivers |

So the results' bound gained nothing here: it is for results that finish faster than they are read.

The bursts of reads take two to three times as long, though the later runs had four cores and the earlier ones the whole machine.

## Bursts of writes

32 writes of that record at once took a node to 1,775 MiB. The first guess was the bound on intake, but with `intake_bytes` at 32 MiB 24 at once still
reached 1,945. Batches of only 4 MiB passed the budget too, and there were two causes. The most that any of four nodes of 1,024 MiB used, one run each:

| | 200 of 4 MiB, 32 at once | 16 of 60 MiB at once |
|---|--:|--:|
| before | 1,496 MiB, 3.8 s | 1,515 MiB, 8.3 s |
| the allocator keeps no freed memory | 795, 7.5 s | 1,593, 11 s |
| the same, with less in intake and in a delivery | 685, 6.2 s | |
| it keeps none from a quarter of the budget; credit is bounded by memory; a body reserves four copies | 632, 5.5 s | 956, 16 s |

- For middling batches it was freed memory, which the allocator kept for 2 s and the node looked at five times a second.
- Keeping it for 50 ms still gave 1,115 MiB. Keeping none from a third of the budget made a 70 MiB result hold the event loop for 12 to 58 ms, against 4 to 7.
  Freeing blocks from 256 KiB on another thread made that worse (19 to 45 ms). So it is kept for 50 ms from a quarter, and not at all from half.
  That alone gave 1,171 and 1,125 MiB, and with write buffers of a sixteenth in place of an eighth 704 to 830. Huge batches then reached 1,218, as a compaction builds its segment in memory.
- For huge ones it was live. Each node could send one chunk of any size ahead of its credit, and the window grew with the rate of delivery, so
  one holder took in the batches of all. The last row's three changes were not measured apart.
- One batch at a time still takes about twelve times its size while an earlier one is merged. Streaming it through was not built; larger batches are refused.

## The rules as of 0.6

| what | share of the budget | past it |
|---|---|---|
| requests, responses and kept results (`io/memory_budget.h`) | a quarter | they wait for each other, and never for jobs |
| pages that a holder reads or sends (`jobs/page_memory.h`) | an eighth | they wait; a larger one goes alone |
| results that are collected before they are sent, and large exceptions | an eighth | all but the oldest job wait |
| the store's write buffers, and its caches of chunks and rounds | at most 1/16, 1/16 and 1/32 | they flush, or forget |
| flushes and compactions | a quarter | they wait; a larger one goes alone |
| replicas' deltas, for as long as any reader holds them | 1/8 | scans read the layers |
| recent writes that are encoded for one reader, for as long as it holds them | 1/24 | readers wait for a flush and read its file. If the disk fails or hangs, they share one layer in memory, and have 1/12 to resolve updates in |
| writes in intake; those that the whole cluster has yet to deliver | a sixteenth each | writers wait |
| scratch rows | a quarter | they spill |
| dealing and sorting; kept addends | an eighth each | steps wait; a sum scans again |
| rounds' results (`jobs/result_memory.h`) | a sixteenth for one job, and an eighth for all | the job holds more in the cluster, or later jobs are put off |
| one message from a driver or worker | a sixth. Large runs come in parts of 8 MiB | the job holds more, or fails |
| one entry of a held collection, such as a hot key's list | a twentieth, as it is copied about eight times | the same |
| audit events that wait for a second and third node | 1/32 | later ones get their copies when the nodes are back |
| drivers and workers | whatever is left | see below |

A `get`, `scan` or `export` first reserves four times the size that its page is likely to have. A holder does not send a larger page, but
says its size, and the node asks again once it has the room. A record of over about a sixth of the budget gets `LimitExceeded`.
A write, or a page of a load or restore, reserves four times its size, with the columns that it leaves out. A batch of over a fifteenth of the budget gets `LimitExceeded`.
Nodes of under 540 MiB allow less, down to 7 MiB.

While jobs or large requests run, the node measures itself and its processes every 10 ms, or sooner while use rises fast (`worker/memory_watch.h`).
It keeps freed memory for 2 s, for 50 ms once its own process has a quarter of the budget, and not at all from half.

| use | what the node does |
|---|---|
| over 70% | ends idle workers and drivers, gives freed memory back, spills new rows, and starts new jobs two at a time |
| over 87.5%, or about to be | kills a process of the youngest large job. A piece runs again after a pause. A driver's job is **put off** |

The oldest large job goes on, so one always finishes. A job that is put off starts again at the same snapshot when an eighth of the budget is
free, the next time a quarter, and then half; or when it is its node's oldest. So does one whose results or spilled rows do not fit beside
other jobs'. Its timeout runs meanwhile, and the wait is in its receipt's `queue` seconds.

A job is **heavy** on a node once it has had, or its round is predicted to need, 0.1 s of all the node's workers. Rows that it writes and its
driver's time count too.

- The heavy jobs of a share group run oldest first (`jobs/scheduling/job_order.h`). A job's pieces wait, and its driver is paused, while older ones could keep
  every worker busy twice over. So jobs finish at the same rate however many are waiting.
- A job does not wait for one that is 16 times as heavy, or 6 times if it is another user's, and a light job waits for none.
- When a user's new jobs find no place among `running_jobs`, or no memory, the youngest of their heavy ones are put off (`jobs/scheduling/admission.h`).
  When many users have taken all the places, so is the youngest job of any that is heavy or has had 0.5 s. The older half keep theirs.

## Allowances

Six drivers that fill memory at once [passed the budget](bugs/hang-1720-a-late-look-let-jobs-pass-the-budget.md) whenever the node's look, or its order to kill, came late.

| option | why not, or why |
|---|---|
| look sooner while use rises fast (e849e146) | it cut overshoots from 5 runs in 39 to 1, but a thread that has no core cannot look. Removed |
| raise `RLIMIT_DATA` step by step | it counts addresses, which the allocator takes 32 MiB at a time, and every allocator would have to wait where it now fails. Not built |
| count in CPython's allocator | it misses packages, native code and copied pages. Not built |
| a counter of page faults that stops the process (`perf_event_open`) | exact, but Debian denies it to ordinary users. Not built |
| **the process checks itself at each tick of its own processor time, and waits for a new allowance** | it cannot grow without running, so no delay elsewhere matters. A signal also interrupts one large `memset` |

Each look shares half of the room below seven eighths among all children. What is unbounded is then one tick for each running process, which is 4 ms or about 6 MiB here. A killed process gets no new allowance, nor does any while the node is full and one is dying.

The six drivers, sampled every 2 ms on a machine at a load of 50 to 150. The two sets of 30 runs were not alternated, so their times say only that nothing became much slower.

| peak MiB, of 512 | median | the three highest | seconds, median |
|---|--:|--:|--:|
| looking sooner | 461 | 512, 544, 580 | 13 |
| allowances, and forks that count at once | 452 | 462, 463, 479 | 8 |

Those two changes were not measured apart. A tick is one signal and two short calls; its cost to jobs was not timed.
A process knows only its page faults and its peak, which includes mapped files. Workers map tables, so they go by faults alone, and a huge page counts there as a small one.
