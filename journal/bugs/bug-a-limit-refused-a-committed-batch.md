# A user's share of the disk refused deletes, and retries of committed batches

Found by an independent tester (a model), reading the fix to hole-5.

**How it showed.** A user who had passed the share could not delete records to get under it. A retry of a batch that had committed was refused, where it should get the first snapshot.

**Cause.** The share was checked for every batch, before the log was asked. So were the size that a node's memory allows, and its room for waiting writes.

**Fix.** Deletes go on until the user has three times what is free. At first they had no limit, and another tester filled a disk with deletes of keys that never existed. A node that would refuse a batch with `LimitExceeded` or `Unavailable`, and has time left, first asks the log whether it has committed.

**Tests.** `test_a_user_over_the_share_may_delete_and_repeat_a_batch` and `test_a_user_without_rights_cannot_fill_every_disk_with_deletes`. **Cost.** One read of the log for each such refusal.
