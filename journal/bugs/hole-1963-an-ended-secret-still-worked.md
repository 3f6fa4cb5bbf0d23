# hole-1963: A node that missed a rotation took the ended token

**Found by** an independent tester (a model).

**How it showed.** A node that was down for the second step of `rotate-secret` joined again, and made an administrator for whoever had the old token.

**Cause.** Its file had both secrets, one in common lets nodes talk, and each judged the token by its own file.

**Fix.** A peer that proves only the newer secret shows that the older has ended. The node then ends it too, before any message passes, and notes that in its folder. While two are in force, the older token needs a lease like a user's, so it cannot slip in before the first handshake. Status and `trust-disks` wait only a second for that, since they must work without a leader.

| other way | why not |
|---|---|
| shut the node out, as the manual said | it costs a copy of its ranges, and the node would still take the token for what it has itself |
| record ended secrets in the log | it would wait for protocol 7, and would not stop the old secret from opening connections |

**Test.** `test_a_node_that_missed_the_second_step_ends_the_old_token_too`.
