# hole-1024: A scan of a whole table leaves no audit event

Found by an independent tester (a model).

**How it showed.** A user with `read` fetched all 10,000 records of a table with `scan`, and the audit had no event of theirs. A job that returns the same records has one.

**Cause.** By design, scans are only counted in the metrics, which name no user or table.

**Fix.** Reads that are alike share an event, whose later steps replace its earlier ones, as a change's do. Failed sign-ins use the same tallies.

| option | why not |
|---|---|
| an event for each read | a client's 10,000 gets a second would be 2 MB a second, on three disks |
| one event when its minute ends | a node that is killed would have handed out a table with no trace |
| a step every second | 60 lines a minute for each reader on each node, where doubling gives at most 8 |

The figures are by arithmetic. A read that fails is not counted, as it gave nothing out, unless it was denied. A job's event still has no address.

**Test.** `test_reads_and_failed_sign_ins_are_summed_and_outlive_a_stop` replaces the expected failure.
