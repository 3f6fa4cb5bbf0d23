# A round could wait for ever for pieces after a `break`

Found by running the simulated job tests on other seeds: `Scheduling.ARoundWaitsForNoPiecePastAStop` timed out for one of about 200. A holder had keys both before and after a stop that another node had met.
It answers for all its keys at once, and a piece past the stop need never end, so its earlier keys never came.

Once such a request has taken three times as long as finding the stop did, its keys before the stop are asked for again by themselves. The cost is doing those twice, only in that case.

Test: `Scheduling.ARoundWaitsForNoHolderThatIsPastAStopElsewhere`.
