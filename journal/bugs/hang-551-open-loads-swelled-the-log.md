# hang-551: An open load took the log's members far past `node_memory_bytes`

Found by an independent tester (a model). 20,000 pages of one record with a long key took a node of 256 MiB to 1,039.

**Cause.** The log kept each part's key bounds, and their bytes were checked only at the commit, for one load.

**Fix.** `StagePage` goes inside [`WithinRoom`](hang-550-empty-wide-tables.md). All open loads get half of the memory, and a user with a quota half of what is free of that.
That alone left a peak of 451 MiB, since holders keep the parts of a refused or repeated page for a minute. So they bound a user's staged parts too, and the peak is 189.

**Cost.** On nodes of under 2 GiB, the largest load has fewer parts than before, and under 4 GiB for a user with a quota. Speed was not timed.

**Tests.** `test_a_users_staged_pages_stop_short_of_the_nodes_memory` and `Room.AUsersOpenLoadsShareHalfOfTheRoomForPages`.
