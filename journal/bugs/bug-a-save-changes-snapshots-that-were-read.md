# A save over an empty result changed snapshots that had been read

Found by an independent tester (a model), with no fault. It came with the fix that [keeps such a table's rights](promise-2-a-save-after-an-empty-result-drops-rights.md), and was never released.

**How it showed.** A scan at snapshot 18 gave no records, and a later job at that snapshot counted 100.

**Cause.** The new table took over the placeholder's snapshots, but its load committed an epoch before it was published. A fence from between the two also missed that load.

**Fix.** A save's load and its publishing are one command. A fence counts what a draft took from when it was published.

**Tests.** `test_a_save_after_an_empty_result_changes_no_snapshot_that_was_read` in `test_new_tables.py`; `State.AFenceCountsADraftsLoadFromItsPublishing`. It saves an entry in the log.
