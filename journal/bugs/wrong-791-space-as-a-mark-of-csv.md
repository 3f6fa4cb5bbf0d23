# wrong-791: A writer that Python 3.13 rejects was answered

**Found by** an independent tester (a model).

**How it showed.** `csv.writer(escapechar=" ", skipinitialspace=True)` wrote its row on a cluster without the client's 3.13, which raises `ValueError`. 0.4 refused the job.

**Cause.** The fix of promise-50 dropped the refusal of `skipinitialspace`, and watched only for a space as the delimiter.

**Fix.** The refusal is back where the escape or the quote could be a space.

**Test.** `test_a_skipped_space_as_a_mark_of_csv`, on 3.13.

**Cost.** Such a job is refused, as in 0.4, if its escape or quote is no literal or it passes `**options`.
