# promise-330: A copy of a change that got `Unavailable` could still be made

**Found by** a model, as what the fix of promise-201 left. **Partly open.**

**How it showed.** A node without the commit log answered a drop with `Unavailable`. A copy of the request came when the log was back, and dropped the table.

**Cause.** An attempt was ended in the log only if it failed in its last step. Checking the token, reading the body, refreshing the view and opening a save's table all come earlier.

**Fix.** Before the server answers `Unavailable` to a change that names its attempt, it ends that attempt. If it cannot, for want of the log or of the body, it answers `OutcomeUnknown`.
Both clients ask the log for a snapshot before they send a change, so one that begins during an outage still gets `Unavailable`.

**Left open.** A refusal for good, such as `Denied`, that comes before the body is read. The body is part of the change's id. Reading it first would let any user take the memory for requests,
and `OutcomeUnknown` would make clients retry a denied request until its timeout. Neither was built.

**Tests.** The last four of `tests/system/test_repeats.py`, one of them an expected failure.

**Cost.** A change that is in flight when its node loses the log gets `OutcomeUnknown`, up to 1.5 s after its timeout.
