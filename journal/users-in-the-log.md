# Who a user is, and changes that the log works out

**Problem.** An independent tester (a model) found 17 ways in which 0.6 let the wrong people in or kept the right ones out: [hole-1960](bugs/hole-1960-a-restore-gave-rights-back.md), [1961](bugs/hole-1961-an-address-gave-an-account.md), [1962](bugs/hole-1962-a-token-outlived-its-revocation.md) and [promise-1966](bugs/promise-1966-valid-users-were-denied.md). They had three causes. A name stood for a person. "Has no token" stood for "nobody has set this user up". And a node worked out each change from its own view, which the log took only if nothing had moved.

## Changing users

| option | why or why not |
|---|---|
| the node sends all users' version, as 0.6 did to revoke | beside 520 to 650 sign-ons a second it failed after its whole timeout |
| the node sends each changed user, before and after | others no longer starve it, but a user who signs on fast enough still holds off their own removal, and a token that is made for another user meanwhile is missed |
| **the node sends what is wanted, and the state works out the change** (built) | nothing can make it stale. The rules become part of the log's format, so a change to them needs a protocol |

`plan_order` is one pure function. Under protocol 7 the log's state calls it. Under 6 the node does, and sends the result in 0.6's commands, so the rules are written once and nearly all hold before an upgrade is finished.

## The chain of tokens

| option | why or why not |
|---|---|
| keep each ended token as a stub | a user could grow the state without bound |
| each token lists all its ancestors | so could a loop of replacements |
| **a token that goes hands its parent and its makers to its children** (built) | bounded by the number of administrators. Only an administrator's token has children among other users, so only those need a look at all tokens |

0.6's `user remove` left what the user had made, as a lock-out cannot be undone. But whoever makes a token has seen it, so the safe default is to end it. `--keep-made` is the old way, and `token revoke NAME all` still works afterwards.

## The first sign-on

An existing user has only a name, so one token must be trusted to say whose it is.

| option | why or why not |
|---|---|
| any address that is not marked unverified | the hole itself: some issuers never send `email_verified`, and let accounts choose their address |
| the same, but only for users who had signed on under 0.6 | every dormant administrator would stay open to the first comer |
| an administrator gives every subject | all sign-ons would stop at the upgrade |
| **a verified address, or a token that the log already has** (built) | users of an issuer that verifies notice nothing. The others need a setting or `user bind`, and the refusal says so |

Tokens that signed on under protocol 6 are compared with the account at each use, so an impostor's ends when the user is bound.

A group admits its members only if an administrator of the cluster has granted to it. Otherwise any user could open the door with a table of their own.

## The issuer's groups

The log has no clock, so the first request after a user's last token of the issuer has ended clears them. I first meant to judge each request by its own token's groups. But rights are also checked by name: for a save's table, second tables, tags, and jobs that move. Each would have needed the token.

A token with no `groups` claim still means none. Some issuers leave the claim out for a user in no group, so reading it as "unknown" would let a leaver keep their last group.

## Restores

| option | why or why not |
|---|---|
| leave every existing user alone | one whose dashboard signed on during a recovery would lose all rights |
| give existing users their rights on the restored tables | drop and restore would bring back a right that had been lowered |
| merge into those whom a sign-on or a restore made, and nobody has changed | my first version. After a recovery everybody is such a user, so an older backup brought back what the newer one had lowered |
| **merge only into those who have done nothing but sign on** (built) | needs one flag. A group that an administrator has set up no longer gets its rights back, and a warning lists them |

Removals are entries in the list of users, because 0.6's commands copy that list as it is and would drop anything beside it. Nodes of 0.6 refuse such a backup, and name the member. A backup from before `finish-upgrade` must restore there, so it spells them as rights on tables that cannot exist; 0.6 then makes a removed user anew with no rights, much as a sign-on would.

## Left as it is

- Under protocol 6 there are no accounts, and a chain keeps only its living tokens.
- Chains that 0.5 or 0.6 lost cannot be found again. A revocation counts such tokens, and `token list` marks them.
- No real issuer was tried. What they send is from their manuals.
