# Where the time goes

## The question

Release 0.5 has not run on separate machines, and its writes ask a holder of every range to vouch. Earlier runs counted processor time, but never saw when each node finished a round.
At the full size, are machines busy, is it the tail, or do they wait? One machine cannot say, as a tail is the slowest of hundreds of queues, and the simulator has no real pieces or shuffles.
