# What a fault adds to a wait, on real processes

## The problem

The simulator showed that no fault adds 1 s to a round, but it has no Python client. A client's own
patience, 0.85 s, comes on top of whatever the next node then waits for. `bench/fault_waits.py`
measures the sum; its figures are in [those of 0.4](figures-of-0-4-and-0-5.md#waits-during-faults-on-one-machine).

## Waiting twice for one node

The first two runs (32 nodes; 0.5 and 3 million records) missed no target, but one pause of a relay
added 0.99 s to a job. I did not trace that job. From the code, the worst case was 0.85 s in the client
and then about 0.55 s on the next node, which may give the paused one work as a holder until the
cluster suspects it, 2.5 s after the pause. I expected to see those 1.4 s and never did, probably
because a busy node has usually met the silence already, or hedges sooner for slowness.

Both options were only reasoned about:

- **Less patience in the client.** To fit both waits in 1 s it would be about 0.4 s, with signs of life
  every 0.25 s. A loaded node would lose healthy jobs.
- **The retry names the silent node** (`Chunkwise-Silent`). The next node treats it as silent until it
  answers a ping, so a wrong hint costs one round trip. I chose this.

In the two runs since, no pause of a node other than the leader added over 0.84 s. That is too few
faults to show the difference.

## A flaky test that was not the planner's fault

The hot-range test failed 3 of 9 runs on two busy cores, with 2 blocks where it wants 3. I suspected
stale outlines at the head. Printing the receipts of 8 clusters showed otherwise: the job that was
meant to take 0.3 s had been given an effort of 1 to 3, and took 10 to 135 ms, mostly waiting. The test's
calibration took the first time above 37 ms for work, and on busy cores a cold node's zygote and compiler
took that long. The planner, told of about 1 ms of work, rightly made two shares of it.

The calibration now accepts a time only once it has doubled with the effort. The assertions are
unchanged, and the test then passed 9 of 9 runs, three at a time on the same two cores.

One weakness is real: a node that has never run a program assumes 10 ns a record, so the first run of
a heavy program on a small table is cut too little.

## A job that outlived its node's membership

With four test processes on two cores, the test that drains two nodes hung. The cluster was healthy,
but a removed node's `jobs.no_route` counter stood at 543. It had been driving a job when it was
removed; it then chose itself as head, under an id that was now none, and would have retried until the job's
ten-minute timeout while sending the client signs of life. A removed node now ends its reads with
`Unavailable`, and the client resubmits at the same snapshot.
