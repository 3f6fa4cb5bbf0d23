# Two faults in the fixes to hole-5 and loss-15

**Found by** an independent tester (a model), reading those fixes. Neither was in a release.

| how it showed | cause | fix |
|---|---|---|
| With one disk of three filled by another program, a third of an analyst's writes got `LimitExceeded` | a node refused whoever had more on its disk than was free, and clients do not retry that error | it is `Unavailable` unless the user's tables take a third of the disk, so the client goes to another node |
| A cluster on one machine believed a jump of its clock while a table with a rule had no write yet, and then deleted fresh records | the reckoning of time began only with the first write | it begins when the rule is set |

**Tests.** `test_one_full_disk_is_not_seen_by_an_analyst` and `test_a_clock_that_jumps_before_the_first_write_expires_nothing`.

**Cost.** A user whose tables take under a third of every disk, and more than is free on each, gets the refusal only at the write's timeout.
