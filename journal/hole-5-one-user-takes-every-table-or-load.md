# One user could take every table or every load

Found in the project's own documents, and shown by an independent tester (a model): a user with no rights made 10,000 tables, or kept all 256 loads open.
The same tester saw 5,000 tables of one user take a node past its memory budget.

**Cause.** The limits were the cluster's alone. Each new table also put its maker's whole list of rights into the layout's history, so memory grew with the square of their number.

**Fix.** A user who is no administrator may have half of each. The history holds only the maker's name. There is still no quota on disk space.

**Tests.** `test_one_user_cannot_take_every_load` in `test_rights_in_flight.py`; `State.AUsersTablesAreLimitedAndEachAddsLittleToTheHistory`.

**Cost.** Such a user is refused a 5,001st table and a 129th open load.
