# 300 users on 64 one-core machines

## The question

On one machine, the ports and the cheaper users were measured by processor time, with nodes that share cores and a loopback network. Three things show only on separate machines: what a message costs a one-core node,
how long a round waits for the slowest of many queues, and whether 300 users' processes fit in 4 GiB. So: with 300 users, TLS and full writes, how far is the fixed mix from 100 jobs a second with an interactive p99 of 1 s,
how far is the everyday mix from 50 and 2 s, and what limits each now? 64 machines are the fewest that make two cells.
