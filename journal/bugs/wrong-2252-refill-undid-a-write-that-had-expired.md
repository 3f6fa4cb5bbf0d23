# wrong-2252: `refill` undid a write whose record had since expired

**Found by** an independent tester (a model), before any release had `refill`.

**How it showed.** After a give-up, 50 orders were closed, and so expired. `refill` put them back as open orders, which never expire.

**Cause.** Merges kept the deletes of unfilled keys, but an expiry left nothing. I had seen that, and taken it for too narrow to be worth the room.

**Fix.** An expired record of an unfilled key leaves a delete, in a merge and in what a give-up keeps. If the rule's column is in the key it need not, as the backup's record then matches the expiry too.

**Test.** `test_a_write_that_has_expired_is_not_undone`. **Cost.** Those keys stay in the files until the next purge.
