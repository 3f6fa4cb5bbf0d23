# Clients did not get away from a node that could not serve them

Found by an independent tester (a model), in four ways.

| how it showed | cause | fix |
|---|---|---|
| a job whose node was cut off hung for its whole timeout | the node went on sending signs of life | it gives the job up once that has waited in vain for 4 s, with peers silent and the log out of reach. Both clients then move on |
| a command gave up when its node stalled | the wait for the silent node used up all its patience | that time is not counted, for each node but the last |
| a lagging node called a valid write invalid | it let the refusal stand when it could not catch up | it waits, and then says `Unavailable` |
| a new client's first write could not move on | see [a late first write](bug-a-late-first-write-applied-twice.md) | |

Giving a job up whenever the log is out of reach was turned down: a job needs no log once it has its snapshot, and would have finished.

**Tests.** `test_moving_on.py`.

**Cost.** With the log down and a node silent, a job whose pieces each take over 3 s is given up too, and must wait for the log. An invalid write is then `Unavailable`.
