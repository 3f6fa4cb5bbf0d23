# 300 users on 1,000 machines

## The first question

[320 machines](two-hundred-machines.md) left one fall unexplained, and no smaller cluster can show how long a round waits for the slowest of 1,000 busy queues, or whether the log takes 250,000 records a second with default settings.
What sets the rate and the p99 of both mixes at that size, and what do faults add? A throwaway build traces each round, and turns all that long jobs added on and off between phases, so that the same machines show whether that was the fall.

The request for 1,000 machines was refused: no more than 500 were to be had. So the question goes to 498 nodes and two machines for clients, with the same records and writes for each node.
