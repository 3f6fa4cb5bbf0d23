# One clock that jumped made retention delete early

What was left of [an earlier bug](bug-one-wrong-clock-of-two-expires-everything.md), which an independent tester (a model) found.

**Cause.** A cluster of one believed its clock. So did several nodes on one machine, whose majority is that clock again.

**Fix.** The log records the time at which a rule was set, as it does that of each expiry. Where all nodes have one host, the leader reckons on from there by its steady clock, and believes the time of day only if that is at most a step and a minute
ahead. Otherwise it expires by its reckoning, and warns. Setting the rule again takes the clock's word.

**Not taken.** Catching up at twice the speed needs no operator, but under a clock that stays wrong it still deletes early. Pausing the rule would let the disk fill.

**Test.** The last of `test_late_changes.py`.

**Cost.** Nothing tells a jump from a time switched off, so after a long stop such a cluster keeps records that much longer, until the rule is set again. A jump within the margin, which is at most 61 minutes by default, is still believed.

## Several nodes on each machine

**Found by** an independent tester (a model). With two of three voters on one machine, or all in containers with their own addresses, that machine's clock 100 days ahead deleted every record.

**Cause.** Each voter counted as a clock, and the guard held only if all nodes had the same host in their addresses.

**Fix.** A node gives its machine's boot id with its time. The leader always reckons as above, and moves its reckoning on to any time that a majority and two machines have reached. With a machine for each voter that is the majority's time, as before.
A new rule records that time too, if a second machine answers.

**Not taken.** One vote for each machine would stop expiries, and the setting of rules, while the second of two machines is down.

**Tests.** `Retention.AJumpOfTheMachineThatHasMostVotersCountsOnlyOnceAnotherHasMadeIt` and `test_nodes_with_their_own_addresses_on_one_machine_have_one_clock`.

**Cost.** The answer to `cluster.ask_time` has a second field. Where the only other machine is silent, asking takes 2 s. A rule that is set while that machine's clock is behind expires late until the clock is mended.

## Containers with boot ids of their own

**Found by** the tester (a model) of that fix. LXC and systemd-nspawn mount a random boot id into each container, so three of them on one machine counted as three clocks, and a jump deleted every record.
It was shown with such a mount in a namespace, not with those programs.

**Fix.** A boot id counts only if the kernel's own file gives it. Any other node may share its clock with all the rest. **Test.** The case `own_boot_ids` of the same test.

**Cost.** A cluster that is all in such containers reckons like one on one machine: after a long stop its records expire late, until the rule is set again.
