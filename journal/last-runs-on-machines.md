# The last runs of 0.6 on separate machines

## The questions

A lost zone, its return and slow nodes have run only in the simulator and on one machine, where all nodes share one page cache and one set of cores. In the simulator, writes nearly stop when a zone comes back.
Do writes and jobs go on through those faults on real machines, with right answers? About a hundred machines have several cells and can show that, early enough to mend it. That run uses `batch7`.

Then, on the final code and as many machines as can be had: what are the rate and the interactive p99 of the held-back `batch8`, against 50 a second and 2 s?
