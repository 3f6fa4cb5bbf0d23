# hole-1023: A token outlives the one that made it

Found by an independent tester (a model).

**How it showed.** Whoever has a user's token can add another with it. Revoking the first by its id leaves the second working.

**Cause.** Users may add their own tokens, and a revocation by id ends only that one. [hole-30](hole-30-a-revoked-token-made-a-new-one.md) covered only a token that is made while its maker is being revoked.

**Fix.** Each token names the one that it was made with, and a revocation takes all that descend from it, but for the token that asks. See [signing on](../signing-on.md). Tokens of 0.5 name no maker.

**Test.** `test_revoking_a_token_ends_those_made_with_it` in `tests/system/test_sign_on.py`.
