# hang-676: Large pages beside many staged parts pass the smallest nodes' memory

Found by a model, while it measured [hang-670](hang-670-small-nodes-refused-what-fits.md). On a node of 256 MiB, a load of 170,000 unsorted keys of 1,000 bytes peaked at 222 to 285 MiB in four runs, and at 202 to 238 on 0.4.
With a killed load's parts beside it, the peak was 296.

**Cause,** by reading. Staged parts and pages in flight have bounds of their own, and a page of 32 MiB has several copies while it is sorted and encoded.

**Open.** Freeing a copy of the log's snapshot sooner was not enough. Less room for parts refuses loads that 0.4 took, and the loads that it refused still peaked at 273 to 319 MiB.

**Test.** `test_large_pages_beside_many_staged_parts_stay_within_the_budget`, an expected failure.
