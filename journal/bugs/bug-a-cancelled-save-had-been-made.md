# A cancelled save had been made

**Found by** an independent tester (a model).

**How it showed.** `chunkwise run --save-as` lost its connection and retried. The first attempt replaced the table, the retry was cancelled, and the command said only `Cancelled`.

**Cause.** Any other failure of a retried save first ends the earlier attempts in the log, and reports their outcome if they have one. A cancel destroyed the job, and passed that step by.

**Fix.** A cancel fails a retried save as a timeout does, so the same step follows. One whose client has gone is still stopped at once.

**Not taken.** Reporting `OutcomeUnknown` makes clients retry, so such a job could never be cancelled.

**Test.** `test_a_cancelled_retry_of_a_save_reports_what_became_of_the_first_attempt`. Its case of a first attempt that has committed fails without the fix.

**Cost.** Such a job ends one entry of the log after its cancel, which may still answer `running`.
