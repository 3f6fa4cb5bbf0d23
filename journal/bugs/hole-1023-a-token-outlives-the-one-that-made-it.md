# hole-1023: A token outlives the one that made it

Found by an independent tester (a model).

**How it showed.** Whoever has a user's token can add another with it. Revoking the first by its id leaves the second working.

**Cause.** Users may add their own tokens, and a revocation by id ends only that one. [hole-30](hole-30-a-revoked-token-made-a-new-one.md) covered only a token that is made while its maker is being revoked.

**Fix.** Open, and none was tried. A revocation could take the tokens that descend from it, but then a user could not replace their own token.

**Test.** `test_a_revoked_token_leaves_no_access_through_one_that_it_made` in `tests/system/test_open_issues.py` is an expected failure.
