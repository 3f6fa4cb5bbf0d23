# `save(mode="replace")` destroyed a load without a refusal

Found by an independent tester (a model), with no fault: 3 loads were lost in 20 rounds.

**Cause.** The fence against other loads was a second snapshot, taken after the job's. A load between the two was neither read nor fenced. A retry had the same gap, for as long as its first attempt took.

**Fix.** The fence is the snapshot that was newest just before the call's first attempt, or else the job's own.

**Test.** `test_a_save_is_refused_if_its_table_changed_after_its_first_attempt` in `test_changes_once.py`. It costs nothing.
