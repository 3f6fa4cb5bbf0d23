# promise-1202: `up` could take the port of another cluster's stopped node

**Found by** two runs of the cluster tests. In one, `up` got "Address already in use" for a node that it was starting again. In the other, a client got `Denied` from another cluster's node, on a killed node's port.

**Cause.** `up` drew a new node's port from 22,000, and asked only whether anything listened there. The tests start thousands of nodes while others are down. A user with two local clusters could meet the same.
`free_ports` in the tests, and four tests that closed a socket to learn a port, had the same gap.

| option | verdict |
|---|---|
| a loopback address for each local cluster | needs no record, but port forwarding, proxies' exceptions and certificates know only 127.0.0.1. As an option for tests alone, it would leave the default untested |
| a file for each port | a second record of what `cluster.json` says, with its own stale entries |
| **read the `cluster.json` of the user's other clusters**, to which their marks already link | chosen. After a reboot it knows only those that have been up since |
| **a network namespace for each process that runs tests** | chosen too, where the user may make one, as in CI. It also covers tests that erase marks, and fixed ports |
| a user namespace, so that anyone can have that | many systems forbid them, and tests of rights would see another user |

`free_ports` claims each port by a socket of that name in the abstract namespace, which needs no rights and ends with the process.

**Test.** `test_up_leaves_a_stopped_cluster_its_ports`.
