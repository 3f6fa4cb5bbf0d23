# One user could take every table or every load

Found in the project's own documents, and shown by an independent tester (a model): a user with no rights made 10,000 tables, or kept all 256 loads open.
The same tester saw 5,000 tables of one user take a node past its memory budget.

**Cause.** The limits were the cluster's alone. Each new table also put its maker's whole list of rights into the layout's history, so memory grew with the square of their number.

**Fix.** A user who is no administrator may have half of each. The history holds only the maker's name.

**Disks.** Such a user could also fill every disk. A table now records who made it, and the node that takes a write or a page refuses it while that maker's tables take more of its own disk
than is free. So one user gets about half of the room that others leave. Going by rights would let a user escape by lowering their own. Sums over the cluster would be exact, but only the leader has the sizes,
and a table that could fill every disk is on every node. It is no exact quota: a node that holds little of those tables, such as one kept for the log, lets the write in, and a user who may write to an administrator's table is not bounded there.

**Tests.** The last two of `test_full_disks.py`; `test_one_user_cannot_take_every_load` in `test_rights_in_flight.py`; `State.AUsersTablesAreLimitedAndEachAddsLittleToTheHistory`.

**Cost.** Such a user is refused a 5,001st table and a 129th open load.
A write to a table that such a user made asks the disk for its free space.
