# A save after an empty result dropped the table's rights

Found by an independent tester (a model), with no fault: the table's readers were denied after the second save.

**Cause.** An empty result shows no types, so its table is a placeholder, which the next save dropped and made again. Rights go by id.

**Fix.** `PublishDraft` drops the placeholder, if it is still unwritten, in the same epoch in which the new table gets its name, its rights and its age.

**Test.** `test_a_save_after_an_empty_result_keeps_the_rights` in `test_new_tables.py`. It costs nothing.
