# loss-683: A drop took kept results that a purge had spared

Found by a model, by reading. A job at a tag kept its result through a purge of its table, and lost it when the table was then dropped. So did one that began while the purge waited for older jobs.

**Cause.** `JobBook::ban_on` had a second rule for dropped tables, which knew neither the tags nor the purge's snapshot.

**Fix.** `Layout::is_purged` is the one rule for both, and the layout keeps that snapshot of a dropped table.

**Tests.** `test_a_result_at_a_tag_outlives_a_purge_and_then_a_drop`, which failed without the fix, and `Leases.ADropChangesNothingInWhatAPurgeHasTaken`.

**Cost.** None.
