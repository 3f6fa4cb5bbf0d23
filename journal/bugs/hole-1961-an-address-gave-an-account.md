# hole-1961: An address gave an account, and any stranger was a user

**Found by** an independent tester (a model).

**How it showed.** Another account with an administrator's `email` was that administrator. Any account of a shared issuer made tables and ran jobs. A removed user came back in other letters. Logout tokens and tokens that are bound to a key were taken. A founder that refused all changes still took a user.

**Cause.** A user was only a name, a missing `email_verified` counted as true, and whatever the issuer had signed made a user.

**Fix.** A user is bound to an issuer and a subject at their first sign-on, which needs a verified address. A removal keeps the account. A new user must have been added, be in a group to which an administrator has granted, or be of a listed domain. Only ID tokens and bearers' access tokens count, and a sign-on waits for the seeds. See [the design](../users-in-the-log.md#the-first-sign-on).

**Tests.** In `test_sign_on.py`: `test_only_the_bound_account_is_the_user`, the two after it, and `test_a_token_that_is_not_good_is_refused_with_the_reason`.

**Cost.** An issuer that sends no `email_verified` needs a step at the upgrade. Binding waits for protocol 7.
