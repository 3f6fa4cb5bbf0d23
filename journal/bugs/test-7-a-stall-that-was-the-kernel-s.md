# Stalls that were the kernel's work for other processes

**Found by** CI: after `test_a_held_result_is_streamed_or_saved_and_never_whole_in_the_driver`, a node had held its event loop for 96 ms, and in a later run
for 62. The limit is 50. That was 2 of about 12 runs of all cluster tests.

**Cause.** Linux keeps freed pages in a list for each core, here up to 481 MiB. When a thread frees a socket's buffers on that core, the kernel hands the whole
list back, on that thread's time. The test's own client, drivers and workers free hundreds of megabytes while its nodes stream a result.

It was traced with a build that sampled the loop's stack in long turns, under `perf record --all-kernel`. In 60 runs beside other tests, the six longest turns
took 20 to 50 ms, each in `recvmsg` of at most 256 KiB from a job's process. The three longest were looked at in the kernel: 33 of their 34 samples were in
`free_frozen_page_commit`. So were those of a `send` and a `recv` over TCP. A script with no node shows the same: a `recv` of 200 KB takes 0.06 ms, and 4 ms
after the process has unmapped 100 MiB.

**Fix.** A node cannot avoid this, so the test's measure was wrong. The tests' nodes now run with `tests/system/own_time.cpp` preloaded: one call on a socket counts for at most
1 ms and 4 ns a byte, and at most 200 ms of it is left out. Many calls in one turn, a very large call, `munmap` and all work outside such calls count in full, and the limit is still 50 ms. The
product is unchanged, so an operator's `longest_stall_seconds` includes such turns. In 45 more runs beside other tests, the longest turn took 5.9 ms.

**Test.** `tests/system/test_stall_measure.py` shows what is left out and what is not. An independent tester (a model) checked the change,
and asked for the bound of 200 ms. It noted that pages which the node's own threads freed are left out too.

**What failed.**

- Forty runs of the test by itself had a longest stall of 13 ms: it takes neighbours that free memory.
- Eight processes that timed a fixed, tiny turn throughout a CI never saw 12 ms, as they used no sockets.
- Unpacking the newer Pythons during the build, and no longer beside the cluster tests, did not end it.
- A clock that counts timer ticks gave the same figures, so the time is not the hypervisor's.

## The same work in a soft interrupt

`test_ten_thousand_chunks_are_covered_while_ranges_split_merge_and_move` once showed a stall of 72 ms, while a large link ran beside it. I suspected the lasting catalogs, but twelve runs each gave a longest turn of 18 to 31 ms,
and 20 to 28 on release 0.3. In 48 more under `perf`, with turns cut at `epoll_wait`, the two worst took 50 and 41 ms. Of those, 44 and 35 were in the kernel's unlocking, beside `tlb_remove_table_rcu` and `free_frozen_page_commit`.

So the kernel hands back the same list when a soft interrupt frees other processes' page tables, on the time of whichever thread it interrupts. That is outside any socket call, so `own_time.cpp` counted it, and it could fail any cluster test.

A turn of over 25 ms is now excused what `/proc/stat` shows for its core in soft interrupts, since a count that is at most 50 ms older than the turn. The limit is unchanged. The measure is looser by whatever soft interrupts
took on that core in those 50 ms, or while the node waited for it, rounded to 10 ms. No test forces such an interrupt, so that this ends the failure is reasoned and not shown.
That [hid real stalls](../histories-with-cut-links.md#the-stall-measure), so the excuse is also at most the thread's own time in the kernel.

## Memory that the host had taken back

CI refused a build for two tests that ran alone: `test_a_result_past_the_nodes_room…` stalled for 127 ms, and `test_ten_thousand_chunks…` for 82. So neighbours were not the cause, as I had supposed.
Nor was freeing the result's blocks, which I suspected a second time.

A timer on the thread's clock took backtraces of long turns, while the host was busy (40% steal). The first test's longest turn, 20 ms, was wholly in one copy of a `ResultPart` of about 1 MiB: 80 µs a page, where a fault costs about 2.
The kernel reports free pages to the host, so the likely cause is that the host had to back them again. Running alone makes that likelier, as more memory is free. CI's own turns were not traced.

The second test has real turns of 20 to 27 ms on a busy machine: planning lanes over 10,000 ranges, building the catalog, and applying a write to 7,500 replicas. They take fresh memory too.

| change | effect on the measure |
|---|---|
| the main thread's copies of 64 KiB or more count for at most 4 ns a byte | the price that socket calls have. A healthy machine takes 0.6, so nothing is left out there. A copy of 13 MiB in one turn can still fail a test |
| in a turn of over 25 ms, kernel time beyond 16 µs for each page fault is left out, up to 80 µs a fault | **removed** (it was f27ead0f). An independent tester (a model) showed that it cannot tell a slow fault from a slow call: 100 ms of calls with 4 MiB of fresh memory counted as 25. It found the price of copies as strict as before |
