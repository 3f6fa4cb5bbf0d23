# Signing on, and the ends of tokens

**Problem.** An independent tester (a model) who tried 0.5 as an operator would not have put card data on it. 300 analysts needed tokens handed out by an administrator, which never expired. Rights were given one user at a time. A token could make another that outlived it ([hole-1023](bugs/hole-1023-a-token-outlives-the-one-that-made-it.md)), and a new secret took a full stop and ended every token.

Nothing here is on a job's path, so no option was timed.

## The issuer's tokens

| option | why or why not |
|---|---|
| verify each request's token on its node, and keep nothing | the log rechecks a token and its rights as a write commits, and a job is ended when its user loses a right. Neither has the request's claims, so each check would need a second form |
| an endpoint that exchanges it for a token of the cluster | every client would need a second step, and `curl` and the web page too |
| **its first use puts its digest in the log** (built) | from then on it is an ordinary token: commits, revocation, the audit's ids and the lease needed no change. It also outlasts the issuer's outages. It costs one log entry for each token, or one a second for 300 users whose tokens last five minutes |

A revoked token must not simply be put back at its next use. A list of revoked digests would miss a signature that has been re-encoded, or a token that was issued but not yet used. So a user has one time, and nothing issued until then is accepted anew.
For the same reason an older token never brings back older groups.

The log has no clock, so expiry is checked as a request begins. My first design dropped expired tokens at each change of their user. That would have refused, at its commit, a save that ran for longer than its token. They now stay until their place is needed.

cjose verifies, since it reads JSON Web Keys and uses OpenSSL, as the nodes do. cpp-jwt, which the review proposed, takes only PEM. Only public keys are taken from the issuer's set, and only signatures that need one.

## Groups

A group's rights are a user's, under a name that no user can have. So grants, drops of tables, replacements of tables, backups and the bounds on the log's memory already served them. Only the lookup of a right, and of the tables whose old versions a reader keeps, had to follow a user's groups.

## Revoking

| option | why or why not |
|---|---|
| only administrators make tokens | analysts' programs that follow 0.5's docs would break, and an administrator's leaked token would still leave others behind |
| end only the same user's tokens | the same hole, through `user add --admin` |
| **end all that descend from it** (built) | an operator who rotates their own token would lock out everybody whom they had added. So the token that asks is spared, and `--keep-made` spares the rest |

`user remove` does not end what the user made for others, since people leave far more often than their tokens leak, and a lock-out cannot be undone.

## The secret

The usual rotation has three steps: accept the new one, use it, drop the old. Here each side of a connection proves every secret that it has, and one in common is enough, which makes two. The first secret stays as the key of tokens' digests. That key opens nothing by itself, so users keep their tokens.
A node renews its connections at each step, and closes at once one whose peer proved only a secret that has ended. It refuses a file that skips a step, which would cut it off.

**Not tried:** a real issuer. The tests' tokens are signed by PyJWT, and their issuer is a script.

## The rules as of 0.6

- A token needs `iss`, `aud`, `iat` and `exp`, and an RSA or elliptic-curve signature (`RS`, `PS` or `ES`) by a key that the issuer publishes. A node fetches those over HTTPS, or from a loopback address, every five minutes while it needs them and when no key fits.
- A token's first use is checked, written to the commit log and audited as `sign on`. It then works on every node until it expires, even if the issuer is down. A node that cannot reach the issuer checks new tokens with the keys that it has, for a day or until it restarts.
