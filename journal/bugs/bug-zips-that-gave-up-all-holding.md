# A `zip` of a large list ended a job that had fitted

**Found by** an independent tester (a model), trying the fix of [hang-15](hang-15-jobs-that-cannot-fit.md). It was never released.

**How it showed.** A job zipped a held list of small lists and then read `rows[-1]`, or assigned items of a list while it zipped it. It got `LimitExceeded`, where release 0.2 gave the answer.
So did a job that updated a set made by operators with a held list, and then looped over the set.

**Cause.** `zip` reads a list in order if the estimate says that it does not fit, and the estimate is several times too high. When the list could not stay after all, the job started again holding
nothing, which takes far more memory than filling that list.

**Fix.** A run that has zipped in order, or updated a set by a pass over a list, gives up only that, so the next fills the list.

**Tests.** `test_a_list_that_cannot_stay_is_filled_alone`.

**Cost.** Such a job runs twice.
