# One broken link failed every job with a large dict

**Found by** an independent tester (a model).

**How it showed.** With only the link between two followers cut, a job that built a dict of 200,000 entries was started ten times and got `Unavailable`, through
any node but those two. `status` showed all well. Losing either node outright cost a second.

**Cause.** After a loss the driver's node counted the culprit as silent until it answered a ping, which it did at once. So every start used the same nodes.

**Fix.** A job remembers the nodes on which it has lost state, and its inventory carries them to every cell. They keep none of its rows, relay none if another
can, and read only ranges that no other holder can.

That was not enough where the driver's node is alone in its cell, as the next tester found: the node that could not reach it blamed it, and a job cannot do
without it. Such a node now takes the blame itself.

**Test.** `Exchange.SurvivesAnyOneBrokenLink` cuts each link that the driver's node is not on, in clusters of 3, 5 and 8 (two cells).
`SurvivesABrokenLinkOfADriverThatIsAloneInItsCell` cuts the driver's own.

**Cost.** A job that has lost a node goes without it to its end, even if the node returns. Nothing changes for a job that loses none.
