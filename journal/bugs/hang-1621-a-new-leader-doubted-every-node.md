# hang-1621: A new leader doubted every node that had many replicas

Found by a developer (a model), in the first simulated election with 400,000 ranges.

**How it showed.** Writes went on after an election, and then all stopped again for a second or two. Every heartbeat's answer listed all 8,000 nodes, and each node that wrote spent 70 ms listing all ranges as without a majority.

**Cause.** A node with over 32 replicas reports only their changes, which a new leader's census cannot take. The leader took that for a node that had not said what it lacks. Earlier trials had six replicas on a node.

**Fix.** What a node lacks is whole in every report, so the leader reads it from the one that was sent.

**Test.** `simulate_election`. Its longest write took 1.56 s, and now takes 0.56.
