# One analyst's 100 heavy jobs

The aim is that they at most double another analyst's p99. Users already had equal turns at the workers, and a share of
the places for drivers. `bench/neighbours.py` showed how little that did, on three local nodes and busy processors:

| the other's p99 | a lookup | a histogram |
|---|---|---|
| alone | 15 ms | 26 ms |
| beside 100 jobs that are heavy in their pieces | 513 ms | 21 s |
| beside 100 that loop in their drivers | 246 ms | 257 ms |

A turn is no use while nothing is interrupted: a piece can run for seconds, and drivers take no turns at all.

| option | |
|---|---|
| a few jobs for each user | also slows a user who is alone. Reasoned about only |
| stop the flooding user's processes while another's run | leaves cores idle, and one endless job would stall them for good. Reasoned about only |
| cgroups | needs privileges that a local cluster lacks. Reasoned about only |
| **`SCHED_IDLE` for the flooding user, whose pieces get slots of their own** | the kernel interrupts them at once, and they still get all the spare time |

It applies only to a user who has four times the load of all others together, or the others could starve them. Leaving
`SCHED_IDLE` takes a privilege, so without it such a process is retired after its work.

That met the aim on one node (9.1 ms, then 16.9) and missed it on three that shared a machine (10.8, then 28.0). Linux gives
each session an equal share first, and `up` gave each node its own, so one node's background competed with another's
foreground. With a process group in place of a session, in two alternating pairs of runs, the histogram's p99 beside the flood
fell from 30-34 ms to 14.9: the [result](figures-of-0-1-and-0-2.md#one-analyst-beside-another).
