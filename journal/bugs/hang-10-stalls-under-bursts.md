# Bursts of large messages hold the event loop

**Found by** the developers (models): the check of stalls failed after `test_bursts_of_large_writes_wait_for_memory`, at 214 ms. It is open.

**How it shows.** 32 writes of 14 MiB at once on nodes of 512 MiB give turns of 20 to 42 ms on a quiet machine, and up to 174 ms on a busy one. The limit is 50.

**Cause, as far as a profile shows.** No one copy is to blame. Over half of the loop's time is the kernel's: faults on fresh pages as messages arrive, and `madvise`
from an allocator that keeps no freed memory once the node is half full. The two longest stretches, of 53 and 72 ms, were the kernel freeing network buffers under a
contended lock. A kernel without `CONFIG_IRQ_TIME_ACCOUNTING` charges that to whichever thread it interrupts, so one test's burst can also fail another's check.

**What was done.** The tests that make such bursts are all new. They are marked `bursts`, and run after the others, whose check is unchanged. They check memory,
answers and that no stall passes 250 ms (a second for one that presplits), and `test_a_burst_of_large_writes_holds_no_event_loop` shows the stall as an expected failure.

Since [merges wait for memory](hang-8-bursts-of-large-requests.md#three-more), the longest turn in 13 such bursts was 31 ms, on a machine with a load of up to 70, and the other tests of bursts stayed under 25 ms.
The long turns were rare before too, so that does not show that they have gone.

**Reads wait for the flush.** A node whose unflushed writes pass twice their share stops following the log until it has flushed (`Subscriber::lacks_memory`). By the code, that is why a request in such a burst can get "has not caught up with the cluster" for its whole 30 s.
`test_a_burst_of_large_writes_that_are_read_back_stays_within_the_budget[30]` is the expected failure. Its `[300]` case opens the table with the default timeout, so it can fail likewise: it did in 3 of 5 runs at a load of about 100 on 32 cores,
where it took 41 to 63 s (only one of those failures' messages was kept). At a load of 40 to 80 it passed twice, in 16 and 21 s. Neither the test nor the node was changed: holding back is what keeps the node within its memory.

**Not chosen.** Counting only the loop's user time would hide page faults, which are most of what a careless copy costs.

**Left to try.** Receiving large messages into buffers that are used again, or that another thread has touched; freeing on the loop never reaching the kernel.
A presplit into 100,000 ranges also holds the loop, for 0.2 s, and has [its own entry](hang-10-the-largest-presplit.md).
