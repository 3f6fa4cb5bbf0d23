# Presplits through several nodes passed their limit together

**How it showed.** Two presplits of 30,000 ranges, through two nodes with room for 52,000, both succeeded. With long keys, a few could take the layout past the 256 MiB of one message, and no node could then start.

**Cause.** A node checked the room once, before its first step, and knew only of the presplits that it had under way itself. Ordinary splits were not counted at all.

| option | verdict |
|---|---|
| the log refuses the ranges | exact, but a new version of two commands, and the log does not know the nodes' memory |
| the leader hands out room | a new message, and a new leader would forget what is promised |
| each node takes only its share of the free room at a step | on 500 nodes an ordinary presplit would need many more steps, and could not be spread in its first |
| send the layout in parts | removes one of the two limits. A new message |
| **look again at each change of the layout, and give back** | chosen. The others were only reasoned about |

**Fix.** A presplit stops as soon as the other tables leave no room for all its cuts, and looks once more after its last step. The last in the log sees all the others, so once they have all returned they fit.
One that was given a size then starts again with at most half of its cuts. One that was given a number puts back the table's earlier cuts and is refused.
A step now has at most 1 MiB of keys, where 8,192 long ones had 32 MiB. The balancer stops splitting when the layout has seven eighths of a message.

A presplit is not stopped before its first step shows. That step replaces all the table's ranges, and could otherwise commit after they had been given back.

**Tests.** `test_presplits_through_several_nodes_share_one_limit`, `test_presplits_that_crowd_one_another_out_give_their_ranges_back` and `Plan.SplitsStopBeforeTheLayoutOutgrowsAMessage`.

**Cost.** Two that each would fit alone may both be refused. Keys of over 128 bytes take more steps: 4,000 of 2,000 bytes take nine, not one.

**Not exact.** Each presplit can pass the limit by a step or two, about 3 MiB of layout each, until it gives them back. It keeps them if its table is written to meanwhile, or its node dies.
The 128 MiB to spare cover some tens of such steps at one instant. Only a refusal by the log would cover any number.

## The log refuses them

An independent tester (a model) sent 60 presplits at one moment, which took nodes of 512 MiB to between 1,394 and 1,902. So the first option replaced the last:
each step goes inside [`WithinRoom`](hang-550-empty-wide-tables.md), and a presplit gives its ranges back when the log refuses one. The node and the log reckon the room with one function.
Test: `Room.TheLogRefusesCutsThatTheirSendersThoughtWouldFit`.
That made the count exact, but the steps in flight still took 843 to 949 MiB. So a node's presplits of over 64 KiB also take turns, which gave 704 to 804 in two runs. That peak is still past the setting.
