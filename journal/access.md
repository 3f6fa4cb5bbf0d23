# Tokens and rights without a round trip

A small job answers in about 4 ms and a `get` in under one, so checking a token could not cost a trip to the log.
But a revoked token must stop working everywhere, also on a node whose view is behind.

These options were reasoned about; only the last was built.

| option | why not, or why |
|---|---|
| ask the log on every request | exact, but writes would gain a round trip and wait for the view to catch up |
| signed tokens that carry their rights | no state, but no revocation short of a list, which is the same problem again |
| trust the node's view | free, but a node that has stopped following could take a revoked user's writes without end |
| **trust the view under a lease** | the view counts for one second after a read index, and is renewed in the background at half of that. Taking something away waits out the second before it answers |

Granting needs no wait: a node refreshes before it refuses. The price is one extra read index for a user's first
request to an idle node, and that users' tokens fail while the log has no leader. The cluster's own token is derived
from the secret and needs no log, so `status` and `trust-disks` work then.

Rights are kept by table id. By name, a right would pass to whoever next made a table of that name. The check is
inside the two calls that resolve a name, not in the router, or a table could be replaced between check and use.

## The record of who ran what

Putting jobs in the commit log would make the record durable, and would add an entry and a sync for every job. It is
a file on the node that drove the job, formatted and written by another thread four times a second. The loss is
stated in the docs: a crash can take the last quarter second, and a lost disk that node's record. Source text is
written once for each user and digest, since a dashboard sends the same code all day.
