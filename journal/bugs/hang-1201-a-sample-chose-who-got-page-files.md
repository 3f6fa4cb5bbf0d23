# hang-1201: A job got no page files if a sample of its memory picked the driver

**Found by** an independent reviewer (a model), by reading, as a possible cause of a failure of `test_a_job_that_page_files_can_hold_always_gets_them`. That failure itself was [a full disk](promise-873-a-short-page-file-was-not-named.md).

**Cause.** A pass whose state can be regrouped earned page files only once its driver had caught the error of a piece. If no worker was seated when the job was found too large, the driver was told instead.
In a pass it then ends on the spot, so it said nothing, and the job got `LimitExceeded`.

**Fix.** The driver says so from the plan, before the pass, and takes it back afterwards. Only a job's second start sends these two messages, since no other can earn page files.
Saying it for good would have been simpler, but nearly every job has such a pass, so any that later hoards in the driver would start a third time and fill a page file.

**Test.** `test_a_driver_that_is_found_too_large_during_a_pass_earns_page_files` sends the driver the node's own signal.

**Cost.** A job whose driver runs out while it replays such a pass now starts a third time too.
