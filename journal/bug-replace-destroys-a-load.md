# `save(mode="replace")` destroyed a load without a refusal

Found by an independent tester (a model), with no fault: 3 loads were lost in 20 rounds.

**Cause.** The fence against other loads was a second snapshot, taken after the job's. A load between the two was neither read nor fenced. A retry had the same gap, for as long as its first attempt took.

**Fix.** The fence is the epoch at which the job began, and a retry at the same snapshot names the first attempt's.

**Test.** `test_a_retried_save_is_refused_if_a_load_came_after_its_first_attempt` in `test_changes_once.py`. It costs nothing.
