# promise-584: A tag took the lease from a reader at its number

Found by an independent tester (a model).

**How it showed.** A scan or a job got the number of somebody's tag, as nothing had committed since. The scan got `SnapshotExpired` when the tag was removed, and the job did for a second table that the tag did not keep.

**Cause.** A reader at a tag's number held nothing, if the tag kept its first table.

**Fix.** A reader of a table that the tag does not keep takes an ordinary lease. Otherwise its node's lease names the snapshot (`RenewLease.4`). A removed tag stays, unlisted, for `snapshot_retention` and while a lease names it, and never refuses a purge. Only the newest 128 that no lease names are kept. An ordinary lease for every reader was rejected: it cannot be had once the retention epoch has passed the tag, and a client that polled at a tag would keep all later versions for ever.

**Tests.** `test_a_job_at_a_tags_number_keeps_its_snapshot`, `Shares.RemovedTagsAreBoundedAndStayForTheirReaders`.

**Cost.** A removed tag's versions stay for `snapshot_retention` longer, unless their table is purged.
