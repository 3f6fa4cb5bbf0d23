# hole-583: A failed save or load kept erased records past a purge

Found by an independent tester (a model).

**How it showed.** A save into a new table lost its node, and was run again. A record was deleted from its source and its target, and both were purged. It stayed in the first attempt's draft, on all nodes, until `load_timeout`.

**Cause.** A purge waited only for loads into its own table's id. A draft has another id, and a save's load did not say what its job had read. The drafts of killed loads and restores stayed likewise.

**Fix.** A save's pages name the tables and the snapshot that it read (`StagePage.4`), and a purge of that snapshot waits for its load, whatever table that is for. It also waits for older drafts of its table's name. Both then time out 60 times sooner. Such a draft of a user who may not write to the table is discarded at once, as it cannot be published and must not hold the purge up. Hurrying every draft was rejected: any user's purge would have ended others' paused restores.

**Tests.** `test_the_draft_of_a_load_that_was_run_again_is_erased`, `Shares.APurgeWaitsOnlyForSavesOfWhatItErases`.

**Cost.** Such a purge takes 30 to 45 s longer.
