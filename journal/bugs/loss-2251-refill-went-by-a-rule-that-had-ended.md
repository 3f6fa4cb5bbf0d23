# loss-2251: `refill` left out records by a retention rule that had ended

**Found by** an independent tester (a model), in the fixes of loss-1920 and loss-1921 before their release.

**How it showed.** A rule of 90 days was cleared, and a year was loaded again. After a loss, `refill` put back 90 of 365 records.

**Cause.** It applied every expiry that the table had ever had. An expiry takes only what was written before it.

**Fix.** Only an expiry after the key's emptying counts. A rule that still stands takes the others at its next one.

**Test.** `test_a_rule_that_ended_before_the_loss_takes_no_record`.
