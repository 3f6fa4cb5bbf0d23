# loss-1010: A machine's own nodes counted as a second witness

**Found by** an independent tester (a model).

**How it showed.** A first machine of three nodes was set up again while its seeds were down. It founded a second cluster, and acknowledged a write that was then lost.

**Cause.** The rules of [loss-10](loss-10-a-founder-that-nobody-vouches-for.md) were written for a node. `chunkwise machine` brings several, which are emptied and put back together.
Reading every rule that counts seeds or nodes gave these:

| rule | how a machine got round it | now |
|---|---|---|
| a new cluster waits for a seed, or for three nodes | it had three | a seed on another machine must join |
| a founder whose only seed is itself waits for a second node | it had one | a node that the same command started does not count |
| each node judged that by its own seeds | one beside the founder, with only the founder as its seed, took the change | it asks the founder, and judges alone only if that counts as down |
| the founder was the first node in the layout | another could join before it. A new test showed that by failing now and then | nobody is admitted before the founder |
| after a reboot, such a founder needs a witness that knows the log | with three voters it "had nobody to ask", and with one its own learner answered | as the second row |
| taking the seeds off does not help an old disk | a machine without seeds had its own nodes as seeds | a file beside the credentials says that the machine has had real ones |
| a node without seeds admits no other, and stops in a larger cluster | the same | it may grow, and leaves that file once it has |
| a small log grows only while a seed or a learner is up to see it | its own learner was up | that does not count |

At first I had a machine without seeds refuse joiners, as a node does. That broke a test of jobs which grows such a machine, as 0.5 let users do. The file guards the same starts, and costs nobody anything.

## Options

| option | verdict |
|---|---|
| always wait for a second machine | the first idea. `chunkwise up`, nodes started by hand on one host, and containers of one host would never take a table |
| count machines where the rule counted nodes | two new machines would still open a second history |
| **wait for a seed, and ask the seeds for their names** | chosen. "Enough nodes will do" was there only because a seed may be another name for a node. A seed can say what it is called |

Only if every seed proves to be on the founder's machine is the cluster meant to be there. Then a node that another command started will do.

**Tests.** In `test_machine_faults.py`, the three on a machine that was the whole log, is new, or has no seeds. `test_nodes_that_are_started_by_hand_beside_the_founder` in `test_founding.py`.
The first of them wrote to a lone machine whose seeds had never run, which is this bug. It now makes that write before the machine has seeds, and goes on as before.

That test also timed out once, on the old build. A member whose log lags another of its own machine said that it had an old disk, and did not name the seeds that all were waiting for. I inferred that as the cause,
and `AMemberThatLagsItsOwnMachineStillNamesWhomItAwaits` shows the message. It names them now.

**Cost.** A lone machine that names itself as a seed takes no first table, and waits after a reboot. Containers of one host take their first table once all their seeds have run. While a cluster has no table, a change costs one call to the founder.

**Left,** as limits: a first machine that is set up again together with one of its seeds, or with any new machine if it is its own only seed.
