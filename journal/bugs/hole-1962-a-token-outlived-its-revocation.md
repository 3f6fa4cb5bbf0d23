# hole-1962: A token or a group outlived its revocation

**Found by** an independent tester (a model).

| how it showed | cause | fix |
|---|---|---|
| `token revoke` timed out while users signed on | it needed the version of all users | the log's state works it out, as it does every change of a user |
| a token outlived its ancestor's revocation | the chain ran only through living tokens | one that goes hands its origin to its children |
| `user remove` left the tokens that the user had made | by design | it revokes them, unless `--keep-made` |
| an unused token worked after `revoke all` | the issuer may be 60 s ahead | it revokes through that minute |
| the issuer's groups never ended | nothing cleared them | they end with the user's last token of the issuer |
| `group remove` said "has left" of a user whom the issuer kept there | it looked only if nothing was erased | it refuses, and says what to do |

A revocation now also says what it could not end. See [the design](../users-in-the-log.md).

**Tests.** `user_orders_test.cpp`, `test_rights_model.py`, and in `test_sign_on.py` those of chains, of an issuer that is ahead and of its groups' end.

**Cost.** A user cannot sign on for a minute after `revoke all`. One who uses a token of the cluster after their last sign-on has expired loses the issuer's groups, and the jobs that rested on them.
