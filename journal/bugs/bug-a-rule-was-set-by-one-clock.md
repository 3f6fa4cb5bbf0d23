# A retention rule that was set by one wrong clock deleted everything

Found by an independent tester (a model), from a lead of another. Release 0.2 believed any majority.

**How it showed.** Two voters ran on a machine whose clock was 100 days ahead, and the third, on a second machine, was stopped. A rule of 90 days was set, and all 1,000 fresh records were deleted.

**Cause.** A rule starts from the time at which it is set, as that is how the operator of one machine says that its clock is right. With the second machine silent, the cluster looked like one machine.

**Fix.** Setting a rule gets `Unavailable` if fewer than two machines have told the time and no node of some host that was asked has answered. The message names that node.

**What failed.** The first fix asked only voters. A second tester gave the first machine a spare node, which got the silent one's vote after 15 s, and the client's retry then set the rule.
The second asked other hosts if all voters had one host name, and a third tester passed it with containers at addresses of their own. Now, if the voters' answers name just one machine, setting a rule asks a node on every host.

**Left (loss-60).** Containers that hide their boot id name no machine, so among those a rule is still set by the majority's time, as a fourth tester showed. The earlier fixes refused it while another host
was silent, which only put the loss off until that host answered. Taking the earliest of all answers would be safe, but would let any slow clock delay retention; it was not built.
`test_nor_by_the_wrong_clock_of_containers_that_hide_their_machine` is an expected failure.

**Test.** `test_no_rule_is_set_by_one_clock_while_another_host_is_silent`, which fails without the fix; with a spare, it also fails with the first, and where the voters have two host names with the second.

**Cost.** A log on two machines, or in containers on one, takes no new rule while one host is down and has not been drained. Rules in force go on, and can be ended. The call waits up to 2 s for such a host, as it did for a silent voter.
