# Deletes could fill a small disk

**Found by** independent testers (models), twice.

**How it showed.** On a disk of 400 MB, an analyst deleted keys of 1,000 bytes that never existed, as fast as it could. The disk filled down to the commit log's
reserve, and an administrator's write timed out.

**Cause.** A delete stores its key. Deletes first had no limit, and then stopped once the user's tables took three times what was free. That counted the reserve as free, and left nothing for the
flush of what was already taken in, or for a merge. Each of those failed again and again, and used up the room while it ran.

**Fix.** Once a user's tables take a quarter of a disk, their deletes also need room for the reserve, the unflushed writes and a second copy of their largest range. Their writes need a 16th of the disk more, so
whoever is stopped from writing can still delete. The refusal is final if their tables are a third of what is used; it was a third of the disk.

**Test.** `test_a_user_s_deletes_leave_room_for_an_administrator` failed in 2 runs of 3 before, and in none of 5 since.
`DiskShare.WritesStopFirstAndDeletesBeforeAMergeWouldNotFit` shows the rule in the simulator, and fails without it.

**Cost.** On a disk that is only a few ranges large, an analyst's share is smaller. Elsewhere the earlier rule comes first.
