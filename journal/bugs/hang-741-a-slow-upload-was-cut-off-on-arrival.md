# hang-741: A slow upload was cut off as soon as it had arrived

Found by an independent tester (a model). While one user's bulk writes queued for memory, another's write of 2 MB at 160 KB/s was disconnected at its last byte, every time. No release had it.

**Cause.** Since [hole-552](hole-552-waiting-requests-kept-memory.md), a request at work may keep its memory only for a while. That time ran from its first reservation, so the upload used it up.

**Fix.** It starts anew when the body, or the part that has memory, has arrived. It also stands still while a response is being sent, as a slow reader was overdue for an instant after each part.
Slow transfers have their own rules, which are unchanged.

**Cost.** Another user may wait that much longer for the memory of a request that came slowly.

**Test.** `test_a_slow_upload_gets_its_time_for_work_once_it_has_arrived`. The instant after a part was found by reading, and has no test.
