# A team's code on many machines

## The question

Since [the last table](where-the-time-goes.md), wide writes no longer vouch, pieces deal their own rows, and large tables get a pilot before their first round. One machine is too small to get a pilot or cells of its own accord, and the simulator has no real pieces.
So: on the same 498 machines, did writes come back to their floor, and did the jobs' rate and tail move? And what holds back a team's code (`batch7`) there, which has never left one machine?
