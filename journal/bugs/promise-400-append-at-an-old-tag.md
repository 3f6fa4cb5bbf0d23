# promise-400: An append at an old tag is refused though only other keys have changed

Found by a model. **Partly open.**

**Cause.** A save must not undo a change to its keys. Past `snapshot_retention`, merges drop records that came and went, so any change to the table refused the save.

**Fix.** Nothing else is lost: whatever hides a record of the tag, and any record that is newer, must keep an epoch after the tag, or the tag would read wrongly. So the usual check is exact if the tag has all the save's keys,
or if no record has gone since. The log now notes each table's last batch or load with a delete. It takes all that 0.4 wrote for such.

**Left open.** New keys, in a table that has had a delete or an expiry since the tag. The disks are then the same whether or not one of those keys came and went. Comparing values would bring a deleted record back.
Keeping every deleted or expired key for as long as an older tag lives would break the promise that a tag keeps only what it sees, and let a queue's table grow without bound.

**Tests.** `tests/system/test_saves_at_tags.py`, whose last is an expected failure, and `test_a_save_at_an_old_tag_is_made_if_its_keys_have_not_changed`, which was one.

**Cost.** A byte for each batch and page in the log. An append at a tag checks once more, and after a delete it reads the tag's keys in its interval.
