# hole-812: A repeat that a purge overtook inside a node stayed on all disks

Found by an independent tester (a model). A node was paused while it packed a large write or page. The retry committed elsewhere, and was deleted and purged. The node woke and stored it on all holders, and none purged again.

**Cause.** The node asked the log about a repeat before it queued and packed it, but gave the chunk its epoch afterwards. So holders took it for one from after the purge.

**Fix.** After packing, the node asks again if the table has been purged since. The chunk's epoch is taken before that question, and passes the first question's only as far as the node has seen the layout.

**Test.** `test_purge_strays.py`: `test_a_repeat_that_a_purge_overtakes_in_the_queue_stores_nothing`.

**Cost.** One read of the log for each write or part that is inside a node when its table is purged. Writes that share a chunk with a repeat are packed again. Not timed.
