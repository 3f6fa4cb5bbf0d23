# The balancer slept after its node was elected again

Found by the developers (models), while running the simulator on 3,000 more seeds.

**How it showed.** In an idle cluster, ranges stayed on two copies with a spare node up.

**Cause.** When a node lost the lead and won it back within one of the balancer's pauses, the old reign ended after the new term's first entry had been applied.
The next reign waited for another entry, which only a write would bring.

**Fix.** A reign begins at once if the node still leads.

**Test.** `ALeaderThatIsElectedAgainGoesOnRepairingAnIdleCluster` in `tests/balance/balancer_test.cpp`.

**A lead that was no stall.** A tester saw 280 of 597 tiny ranges short of copies a minute after a cut had healed. In the simulator, with three nodes, 600 ranges
and a node that had been given up, the count falls steadily: to zero in 15 s with disk operations of up to 2 ms, and in 35 s with up to 20 ms. A node takes
`copies_per_node` (2) ranges at a time, whatever their size, and each needs several syncs.
