# A retried or late change was made again

Found by an independent tester (a model), with a proxy that lost a reply or held back a request.

**How it showed.** A retried `drop` dropped the next table of its name. A late retention rule came back after it was cleared, and deleted records. A late `create`
brought a table back, a retried one accepted an old table, and a retried `grant` restored a right.

**Cause.** These requests went by name, and each attempt was a new change.

**Fix.** Every route that changes anything goes through `ApiCall::change_once`, which commits a `MakeChange` under an id made of the client's call, the user, the path and the body.
A change that has nothing to do is remembered too, or its late copy would have. A refusal first ends the earlier attempts. Each attempt names an epoch from before
the first, so that one which the log may have forgotten is refused. The clients name the table's id. A new token follows from a number in the outcome and the
cluster's secret, so a retry gets the same one.

A client may give up or be killed before any attempt arrives. Its copy then names a table that has gone, or a snapshot since which the rule, the right or the
table's records have been changed, and is refused. A client that is still there begins anew, so two at once both succeed.

**Tests.** `test_changes_once.py`; `State.AChangeIsMadeOnceOrSaidToBeForgotten`.

**Cost.** A client asks for the newest snapshot before each change: one round trip. `drop` looks its table up first. The log's state holds up to 20,000
outcomes, about 1 MB. A refused change costs an entry in the log.
