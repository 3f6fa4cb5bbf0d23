# A lack of descriptors made the scrub give up sound replicas

A lead of an independent tester (a model).

**Cause.** The scrub took any failure to read and then to mend a file for damage. While a process has no descriptor to spare, both fail. A cluster of one then lost its only copy of the range.

**Fix.** `EMFILE`, `ENFILE` and `ENOMEM` give `kOverloaded`, not `kDiskFailure`, and the checks of replicas and of staged parts take that for no news.

**Test.** `test_a_scrub_that_is_short_of_descriptors_loses_nothing`. **Cost.** None.
