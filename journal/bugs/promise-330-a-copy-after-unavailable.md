# promise-330: A copy of a change that got `Unavailable` could still be made

**Found by** a model, as what the fix of promise-201 left.

**How it showed.** A node without the commit log answered a drop with `Unavailable`. A copy of the request came when the log was back, and dropped the table.

**Cause.** An attempt was ended in the log only if it failed in its last step. Checking the token, reading the body, refreshing the view and opening a save's table all come earlier.

**Fix.** Before the server answers `Unavailable` to a change that names its attempt, it ends that attempt. If it cannot, for want of the log or of the body, it answers `OutcomeUnknown`.
Both clients ask the log for a snapshot before they send a change, so one that begins during an outage still gets `Unavailable`.

**Refusals for good.** The first fix left those that come before the body is read: a missing right or table, a body that is too large, and a user's rate. The body is part of the change's id. Keeping it would let any user take the memory for requests,
and `OutcomeUnknown` would make clients retry a denied request until its timeout. But the id takes only 64 KiB from each end, so the node now reads past the rest without keeping it. `server/refusals.cpp` then ends the attempt, whatever the error.
Users who are over their rate take turns at that, so that they cannot flood the log.

**Tests.** Those of `tests/system/test_repeats.py` from `test_a_copy_of_a_change_that_found_no_commit_log_is_refused` on.

**Cost.** A change that is in flight when its node loses the log gets `OutcomeUnknown`, up to 1.5 s after its timeout. An early refusal waits for the body and for one entry of the log.
