# promise-400: An append at an old tag is refused though only other keys have changed

Found by a model. **Open.**

**Cause.** A save must not undo a change to its keys. A tag keeps the values of its snapshot, but not the later changes: past `snapshot_retention`, merges forget their epochs and drop records that came and went.

**Not fixed.** Two ways were considered, and neither was built. Comparing each key's value at the tag with its value now misses a record that was written and deleted since, so the save would bring a deleted record back.
Keeping every deletion's key for as long as an older tag lives changes what merges keep and what a tag costs, and does not help tags that exist already.

**Test.** `test_a_save_at_an_old_tag_is_made_if_its_keys_have_not_changed`, an expected failure.
