# promise-200: The log and `status` counted members, not machines

**Found by.** An independent tester (a model).

**How it showed.** After a power cut, empty nodes for a dead machine with two of five seats did not restart the log. And with one machine of three dead, `status` counted no range short, though one disk had the log's majority.

**Cause.** Both rules dated from one node for each disk.

**Fix.** Blank members of one host count as one lost disk, if the others are a majority and no host has one. `status` counts ranges short while they are on fewer than three machines of a cluster that has three, or the log could not lose one machine. The third machine is no longer forgotten by itself.

**Test.** `test_empty_nodes_stand_in_for_a_machine_that_died_in_a_power_cut`, `test_copies_on_two_machines_do_not_make_up_for_a_dead_third` and `Machines.TheThirdIsNotForgottenUntilItIsReplaced`.

**Cost.** Some slack. If in one power cut a machine with two seats loses its disk and a second is rolled back, the log now goes on where it waited, and lacks any entry that the third had not got. That is three members of five, beyond what the log promises, and cannot be told from the case above.

**Later.** That cost lost writes (loss-471, loss-630), so blank members count one by one again. The wait after such a power cut is open, and its test is expected to fail. The fix of `status` stands.
