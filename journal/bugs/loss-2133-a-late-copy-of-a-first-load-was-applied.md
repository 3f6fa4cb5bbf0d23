# loss-2133: A late copy of a first load was applied again

**Found by** an independent tester (a model), with a proxy that delayed requests.

**How it showed.** A small load made its table, and the first attempt of its write arrived after the retry, and after others' writes. It was applied again: a balance of 5 was 100, and a deleted record was back. A plain retry of any batch of a draft did the same once the draft was published.

**Cause.** The log gave the copy its first epoch. The node takes an epoch before the table's `created` for one of [an earlier table of that name](loss-430-a-retry-was-applied-twice.md), and writes the batch anew. Publishing moves `created` past the draft's own batches.

**Fix.** An epoch from the table's `first_write` on is also the table's own, unless the request says that it was first tried after that epoch. Then it cannot be a copy, and reuses a number that a namesake took while this table was a draft.
To derive the writer from the table's id would need no such rule, but a retry through a node of 0.6 would get another id in the log.

**The other readers of `created`.** Reads, jobs, tags and backups ask from when the table can be seen, which is what it says. Saves and grants refuse where it is later than their first attempt, so a later value only refuses more. A load's fence counts a draft's records from their publication on purpose. The two rules of purges read it while the table is a draft.

**Tests.** `test_a_batch_that_a_draft_took_is_not_made_again_once_it_is_published` and the next in `tests/system/test_repeats.py`.

**Cost.** None. A copy that reaches a node of 0.6 during an upgrade is still applied.
