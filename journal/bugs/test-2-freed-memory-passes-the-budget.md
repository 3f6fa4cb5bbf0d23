# Freed memory took a node past its budget

**Found by** an independent tester (a model): `test_one_huge_entry_does_not_swell_the_node` failed in two runs of seven, at 555 and 561 MiB under a budget of 512.

**Cause.** The system was at fault. Nearly all of that was the node's own process, with no job process left to end. Its allocator kept freed memory for 2 s,
which the node shortened only once it was 70% full, and it looked five times a second. Large messages free memory as fast as they take it.

**Fix.** The node sets how long freed memory is kept at each of its 10 ms checks: 50 ms once its own process has a quarter of the budget, and not at all from half.
[The memory budget](../memory-budget.md#bursts-of-writes) has the settings that were tried first.

**Test.** The same, unchanged. Its job's peak, sampled every 3 ms, in 21 runs of each build on a busy machine:

| build | least | median | most | over 512 MiB |
|---|--:|--:|--:|--:|
| release 0.2 | 430 | 487 | 566 | 5 |
| with the fix | 354 | 383 | 411 | 0 |

**Cost.** A node that is half full makes a system call for each large block that it frees.
