# hang-1723: Writes wait at the nodes of a zone that returns

**Open.** Found in [the simulator at the real size](../the-real-size.md), and traced on 1,000 nodes with 49,000 ranges.

**Cause.** A node takes requests as soon as it has started, and keeps each until it has joined or the request's time is up. The zone's 333 nodes joined at only about 45 a second, so a third of all attempts waited 2 s.

| writers choose | writes done each half second, of 100, in the 4 s after the return |
|---|---|
| any running node | 38, 7, 7, 2, 30, 5, 13, 7 |
| only nodes that have joined (a trial) | 97 to 102 |

Writes through nodes that had joined took 10 to 20 ms throughout, so the log, credit and delivery are not at fault.
The simulated writers draw a node for each batch. The Python client keeps to nodes that have served it and first waits only 0.6 s, so by reading it is new clients that suffer. That was not run.

**What would fix it.** A node that is slow to join could turn requests away at once. Real requests wait in at least three places before the store, which the simulator does not run, and a client with one address relies on the wait.
Joining could be quicker too. Its rate is about that at which the log's members give out layouts, so it seems that few nodes get a sponsor: each contact lets its first 16 go without. That was not confirmed.

**Test.** `test_a_zone_that_returns_holds_no_write_up_for_two_seconds` is the expected failure. On 400 nodes, two seeds gave 5.1 and 5.5 s.
