# Three drains that never ended

**Found by** an independent tester (a model). The first two came with the fix for loss-8. In each, `status` listed the node for good, and no data was at risk.

| how it showed | cause | fix | test |
|---|---|---|---|
| the last node of a rack stayed while anybody wrote | new chunks went to it as their third domain, or as the second while another's answer was on its way | a node that takes no data brings no domain, as the quorum and the balancer had it already | `test_the_last_node_of_a_rack_is_drained_while_writes_go_on` |
| two nodes of different racks, drained together, kept the ranges that they shared | a repair always replaced the first leaver, and waited if the new holder was of the second's rack | it replaces whichever leaver keeps the range's domains | `Domains.AnyNodesThatDrainTogetherLoseTheirRanges` |
| with one of six nodes dead, a drained voter kept its vote | the log wanted five voters, and counted the dead node among those that stay | while a voter drains, the log wants no more than there are fit nodes, and at least three | `Voters.ADrainingOneLeavesThoughALostNodeCannotTakeItsSeat` |

**What failed.** Ranking the draining node last for the third copy was not enough: the request for a second domain still reached it.

**Cost.** While a rack's last node drains, a write that waits for a slow second rack no longer gets its answer from that node.
