# A retention rule that was set by one wrong clock deleted everything

Found by an independent tester (a model), from a lead of another. Release 0.2 believed any majority.

**How it showed.** Two voters ran on a machine whose clock was 100 days ahead, and the third, on a second machine, was stopped. A rule of 90 days was set, and all 1,000 fresh records were deleted.

**Cause.** A rule starts from the time at which it is set, as that is how the operator of one machine says that its clock is right. With the second machine silent, the cluster looked like one machine.

**Fix.** Setting a rule gets `Unavailable` if fewer than two machines have told the time and no node of some voter's host has answered. The message names that voter.

**Test.** `test_no_rule_is_set_by_one_clock_while_another_host_is_silent`, which fails without the fix.

**Cost.** A log on two machines, or in containers on one, takes no new rule while one host is down. Rules in force go on, and can be ended. No time is added: the call waited for every voter there already.
