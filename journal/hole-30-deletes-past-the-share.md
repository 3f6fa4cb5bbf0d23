# Deletes can fill a small disk

**Found by** independent testers (models), twice. **It is open.**

**How it shows.** On a disk of 400 MB, an analyst deletes keys of 1,000 bytes that never existed, as fast as it can. The disk fills down to the commit log's
reserve, and an administrator's write times out. It clears by itself.

**Cause.** A delete stores its key. A user who is past the share must still be able to delete, so deletes are refused only once the user's tables take three
times what is free. By reading, that counts the reserve as free and leaves out intake files, which matters only where both are a large part of the disk.

**What was tried.** Deletes first had no limit at all, and filled the disk in every run. With the limit, only a fast loop on a small disk does.

**Test.** `test_a_user_s_deletes_leave_room_for_an_administrator` failed in 2 runs of 3, and is an expected failure.
