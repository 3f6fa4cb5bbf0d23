# hang-676: Large pages beside many staged parts pass the smallest nodes' memory

Found by a model, while it measured [hang-670](hang-670-small-nodes-refused-what-fits.md). On a node of 256 MiB, a load of 170,000 unsorted keys of 1,000 bytes peaked at 222 to 285 MiB in four runs, and at 202 to 238 on 0.4.
With a killed load's parts beside it, the peak was 296.

An independent tester (a model) found it wider. On three such nodes, three loaders at once sent loads of only 15 pages of 400 KB, each page with 100 keys of 3,900 bytes, one in each range. The peaks were 303 and 338 MiB, so up to 82 over,
and past the limit for 2 and 5 s of 70. Release 0.4 reached 350 MiB, and keys of 100 bytes 93. Five loaders beside restores, writes and faults reached 341.

**Cause,** by reading. Staged parts and pages in flight have bounds of their own, and a page of 32 MiB has several copies while it is sorted and encoded.
That does not explain the small loads, which were not traced. A guess is the parts' key bounds in the log's entries and state.

**Open.** Freeing a copy of the log's snapshot sooner was not enough. Less room for parts refuses loads that 0.4 took, and the loads that it refused still peaked at 273 to 319 MiB.

**Test.** `test_large_pages_beside_many_staged_parts_stay_within_the_budget`, an expected failure. The small loads have none.
