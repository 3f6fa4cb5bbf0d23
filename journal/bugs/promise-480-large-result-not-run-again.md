# promise-480: A large result that had been picked up was lost with its node

Found by a model, by reading. Release 0.4 runs a job again if its result was too large to copy. The fix for hang-205 ended that at the first pick-up.

**Cause.** A stub replaced the request on the backup node, to free its room.

**Fix.** The request stays. The partners' comparison marks it as spare, and a spare request is the first to make way for another. Only then does the stub follow.

**Cost.** As in 0.4, a node's loss runs such jobs again though nobody may ask for them.

**Tests.** `test_kept_results.py`: `test_a_job_whose_result_was_too_large_to_copy_is_run_again_even_if_picked_up`, which replaces one that expected the loss, and the test after it.
