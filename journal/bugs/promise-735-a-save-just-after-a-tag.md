# promise-735: A save just after a tag was refused

Found by an independent tester (a model). A save named no snapshot, got the number of the tag before it, and outlasted `snapshot_retention`. Its node was restarted, and the retry was refused as if it ran at an old tag.

**Cause.** The retry names its number. A reader at a tag's number takes no lease, so the changes since then, which a save is checked against, expired.

**Fix.** A save into a table that it reads also takes the lease, unless the number has expired already. Other readers of tags still take none, or one who read a tag all day would keep every later version.

**Test.** `test_tag_numbers.py`: `test_a_save_at_the_number_of_a_new_tag_may_outlast_the_retention`.

**Cost.** Such a save keeps later versions while it runs, as any other does.
