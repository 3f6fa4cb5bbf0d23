# A token that was being revoked made a new one

Found by an independent tester (a model).

**How it showed.** A user's `token add` overlapped an administrator's `token revoke NAME all`. Both succeeded, and the new token went on working.

**Cause.** A token was checked when its request arrived. The log checked only the user's rights, and a change that lost a race was planned again without another look at the token.

**Fix.** Every change names its token's digest, and the log refuses it unless that token is still there.

**Test.** `test_a_token_that_is_being_revoked_makes_no_new_one`. **Cost.** A digest in each such command.

**Saves.** Another tester (a model) saw a `save` replace a table 25 s after its token was revoked: the job built its own change, without the token. It now has it.
Test: `test_a_save_needs_its_token_when_it_commits`. A save that is running when its token is replaced must be run again.
