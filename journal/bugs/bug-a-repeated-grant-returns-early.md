# A repeated lowering of a right returned too early

Found by an independent tester (a model), who killed the node of a `grant` after its commit. The retry returned at once, while a cut-off node still honoured the old right.

**Cause and fix.** Only a request that itself lowered the right waited out the nodes' leases. Now every grant waits, unless it raised the right.

**Test.** `test_a_grant_that_finds_the_right_lowered_waits_too` in `test_rights_in_flight.py`. **Cost.** A grant that changes nothing takes a second.
