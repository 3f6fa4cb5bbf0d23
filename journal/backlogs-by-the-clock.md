# Backlogs by the clock

## The problem

On [64 machines](sixty-four-machines.md) without `account_rank`, a round made about 78 orders, where few holders should make 34. Only 30% of the heads' plans chose few holders, and each job made 12 recalls.
Every order costs two messages and a reset of a worker.

A node gave its backlog as the processor time of its pieces, and others counted it down by the clock. With 300 users and writes, pieces get under half of a one-core node, and a sixth of the leader. So every queue
seemed short, seemed empty once the news was a moment old, and the leader's seemed shortest for its length.

## The question for separate machines

Do backlogs by the clock bring back few holders and end the recalls, and what should the planner's constants then be? It depends on what messages cost a core of its own, so processes on one machine cannot say. One cell of 32 is enough.
