# promise-332: A refused restore left its users

**Found by** an independent tester (a model).

**How it showed.** A table was made while a restore loaded. The restore was refused, but had added its users. Once those were removed their names were spent, and the next restore left them out in silence.

**Cause.** Users and tables were two changes, and the users came first.

**Tried first.** Checking the names again just before the users were added. That left the moment between the two changes. Sending the users with the last request would not do, as they may need many.

**Fix.** `StageUsers` leaves them with the draft, in the log's state. The command that publishes the tables adds them, and a draft that ends takes them along. A restore names the users that it must leave out.

**Test.** `test_a_restore_whose_table_is_made_at_the_last_moment_adds_no_user` and the one before it, in `test_new_tables.py`; `tests/cluster/draft_users_test.cpp`.

**Cost.** A new command of the log, and a new part in format 4 of its state.
