# hole-2281: A token outlived a sign-on token that had made room

**Found by** an independent tester (a model), in the fixes of [users](../users-in-the-log.md).

**How it showed.** 32 newer sign-ons pushed a token out, and it signed on again. Revoking it then missed what it had made.

**Cause.** Its children were handed to its parent, as if it had ended. It has none, and it comes back with the same digest.

**Fix.** They go on naming it, with a mark by which `user bind` finds them too.

**Test.** `test_a_chain_is_followed_past_a_sign_on_that_made_room`.
