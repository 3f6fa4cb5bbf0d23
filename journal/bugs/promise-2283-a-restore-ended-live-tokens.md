# promise-2283: A restore ended live tokens, and barred names in silence

**Found by** an independent tester (a model), in the fixes of [users](../users-in-the-log.md).

**How it showed.** A test cluster's backup was restored in production. Its revocation ended a live service's token, and its removal barred a name, with no warning.

**Cause.** Removals and revocations were kept whether or not the cluster was live.

**Fix.** In a cluster with other tables, no token ends, and a warning says so. A removed name is still kept, since the backup may be this firm's own, but a warning names it.

**Test.** `test_another_clusters_revocation_ends_no_live_token`.
