# A refused call outlasted its timeout

Found by an independent tester (a model), in a recorded run.

**How it showed.** `get` with a timeout of 2 s took 32 s, where the node stalled just after it had refused the call.

**Cause.** After `InvalidInput` the client asks whether the table was made anew, and gave that request the default timeout.

**Fix.** It gets what is left of the call's, or one second. **Test.** `test_the_look_at_a_table_after_a_refusal_keeps_to_the_timeout`, which fails without the fix. **Cost.** None.

**What failed.** At first the deadline was computed before the timeout was checked, so `timeout=None` raised `TypeError`. A second tester found it (`test_a_timeout_that_is_no_positive_number_is_named`).
