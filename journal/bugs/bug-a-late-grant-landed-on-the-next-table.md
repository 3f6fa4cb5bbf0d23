# A late grant landed on the next table of its name

**Found by** an independent tester (a model).

**How it showed.** A grant was held back by the network, and its table was dropped and made again. When the grant arrived, its user could read the new table.

**Cause.** A grant names its table without an id, and only later grants on the table that it found could overtake it.

**Fix.** A table that was made after the request's `Chunkwise-Began` overtakes it too. A client that still waits begins anew, as for any overtaken change.

**Test.** `test_a_late_grant_gives_no_right_on_a_later_table_of_its_name`, which fails without the fix. **Cost.** One more request from a client that has not yet seen the table.
