# hang-526: A node unmapped thousands of files in one turn

**Found by** a run of the tests on a very busy machine: `test_ten_thousand_chunks_are_covered_while_ranges_split_merge_and_move` showed a stall of 84 ms. The limit is 50.

**Cause.** Beside 36 busy processes on four cores, under `perf`, the longest turns took 90 and 52 ms, and none of the samples that were read was in a soft interrupt. The first gave up every idle mapping, once over 8,192 files were mapped.
The second unmapped all the files that a save had left unused.

**Fix.** Idle files are unmapped 512 in a turn, until few enough are left. Removed ones beyond 512 are unmapped on another thread. Which files to remove is still decided in one turn, as a file that is found meanwhile must stay.
In three runs beside 50 busy processes, no turn took 20 ms.

**Test.** `test_no_turn_unmaps_thousands_of_parts` counts the calls, and fails without the fix.

**Cost.** Such a save waits for the other thread. A node with very many files keeps about 8,000 mapped, where it used to drop to none. Neither was timed.
