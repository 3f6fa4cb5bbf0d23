# A waiting write committed with a revoked token

Found by an independent tester (a model), from a lead of another. Release 0.2 checked tokens only as requests arrived.

**How it showed.** A write waited for a range that had no majority, and overwrote a record 15 s after `token revoke` had returned.

**Cause.** The log checked a batch's user and right as it committed. Only changes, loads and saves named their token too.

**Fix.** A batch names its token's digest, and the log checks it in the same way. `CommitChunk.2`, which no release has written, gains that field.

**Test.** `test_a_write_that_waits_does_not_commit_after_its_token_has_gone`, which fails without the fix. A first test held back the body instead, and passed on the old build too.

**Cost.** One more signature for each write by a user, and the digest in its entry of the log. The cluster's own token, which the benchmarks use, adds four bytes. Not timed.
