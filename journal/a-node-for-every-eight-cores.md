# A node for every eight cores

## The problem

A node has one event loop. An earlier measurement on 32 threads had three nodes stop at 205,000 records a second, while eight kept up with 250,000. A real deployment ran one node on each machine,
and several started by hand were each their own failure domain, so one machine could hold all three copies of a range.

## Options

| design | verdict |
|---|---|
| several event loops in one node | only reasoned about: it would touch 119 headers |
| a systemd template unit for each node | the operator would work out ports, cores and memory, and containers have no systemd |
| **a supervisor, as FoundationDB has** | chosen |
| pinning each node to its cores | not tried. Unpinned, an idle node's cores serve the others, as with `up` |

## Decisions

- **A used folder keeps its number of nodes.** Had the unit gone from one node to four on an upgrade, three would have joined behind closed ports, each with the whole machine's `node_memory_bytes`.
  The folders themselves are the record, so there is no new format. They are all made before the first node labels its own.
- **A node is a fork of the supervisor**, with no exec. After a package upgrade, a node that crashed would otherwise come back as another build than its siblings. With one node there is no supervisor.
- **Nodes die with the supervisor**, or the next would find their ports taken.
- **The default domain is the host as written in the address.** Resolving it would take Debian's own name for loopback. A boot id would change with each boot, and an image's machine id is often cloned.
  The price is that two names for one machine count as two machines. `JoinNode` already carried the domain, so replay is unchanged, and `up` clusters, being on loopback, keep a domain for each node.
- **`can-stop HOST`.** Restarting the unit now stops several nodes, and a yes for one of them says nothing of that.

## Tests and what is not measured

`tests/system/test_machines.py` runs three machines on loopback addresses, kills one, restarts a node, and grows a lone node's folder. The rate of writes and their p99 on 32 cores were not measured with it, and the unit was not run under systemd.
