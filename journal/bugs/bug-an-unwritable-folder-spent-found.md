# A folder that could not be written spent `--found`

Found by an independent tester (a model). No release had it: it came with the record that spends `--found`.

**How it showed.** A founder whose folder had the wrong owner waited, and was stopped. After `chown`, `--found` was ignored, though there was no cluster.

**Cause.** The record was made though the folder's label had just failed.

**Fix.** A first founding stops with a message if it could not label its folder. **Test.** `test_a_folder_that_cannot_be_written_does_not_spend_found`, which fails without the fix. **Cost.** None.
