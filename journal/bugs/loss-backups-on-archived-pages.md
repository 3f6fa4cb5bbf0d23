# A backup built on archived pages

**Problem.** A backup reused any file that was listed with the right size. Lifecycle rules leave small files alone by default, so the digests stayed readable while their pages went to Glacier.
The next backup succeeded, and could not be restored. [A review](../s3-and-kafka-reviewed.md) found it.

| way | verdict |
|---|---|
| Leave archived files out of the listing | `backups remove` would never delete them, and a place that is full of them would count as empty |
| **List each file with whether its class is `GLACIER` or `DEEP_ARCHIVE`** | no request for each file. A copy that was brought back keeps its class, and counts as archived, which is right since it expires |
| Take every file of the class `INTELLIGENT_TIERING` for archived | every backup in such a bucket would be a full one |
| **Ask for the head of those files alone** (`loss-archive-tiers`) | only `x-amz-archive-status` shows the archive tiers. It costs a request for each such file that the backup would build on, 64 at a time, and other buckets nothing. A head that fails ends the backup |

An archived `.list` made every later backup fail. So the place is now listed before the lists are read, which costs a first backup one more listing.

A listing with status 200 and bad XML, or with no end and no token, ended the command. It is now parsed within the attempt, and so is asked for again like any passing failure.

**Tests.** `test_archived_files_are_saved_anew_and_can_be_removed`, `test_only_tiered_files_are_asked_for_their_tier` and `test_a_malformed_listing_is_asked_for_again` in `tests/system/test_backups.py`, against the stand-in.
