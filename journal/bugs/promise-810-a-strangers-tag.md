# promise-810: A stranger's tag took the place of a lease

Found by an independent tester (a model). A user who read one table made a tag. An administrator's job or backup at the same number then lost its snapshot of the other tables. No release had this.

**Cause.** A reader took no lease if any tag kept the one table that it named.

**Fix.** It also takes a lease if its user may read a table that still has the snapshot, and that no tag keeps there.

**Test.** `test_leases.py`: `test_the_tag_of_one_who_reads_fewer_tables_does_not_replace_a_lease`.

**Cost.** A read at a tag goes through the list of tables once, and such a read writes to the log, as one at any older snapshot does. Not timed.
