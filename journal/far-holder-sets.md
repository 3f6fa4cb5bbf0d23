# Far holder sets, carried in the command

## The problem

A pool's sets of holders broke ties by the lowest node number, so they formed clumps of neighbours. An earlier trial on 32 one-core machines (commit 91e379a) logged
nine nodes with 200 to 600 ms of backlog while thirteen idled, since work could not leave a clump. With far sets and two changes to the queue it went from about 102 jobs a second to 125.
Those are that trial's figures, and it did not measure the sets alone.

That trial also **lost all three copies of some ranges**. `CreateTable` and `PresplitTable` named no holders: every member worked them out when it applied the command, and again when it replayed the log.
A restart with the new rule gave other holders, and nodes dropped what they had. The stored clusters of the tests had three nodes, where every rule gives the same answer.

## Options

| design | verdict |
|---|---|
| a flag in the command that names the rule, as in the trial | every later rule would have to be kept for ever |
| the command carries a set for each range | 100,000 cuts would add 1.6 MB |
| **the command carries a set for each equal run of ranges** | chosen: at most one set for each node |
| refuse a choice that no longer fits, and have the sender try again | every caller would need the retry. The first rule has to stay for stored logs anyway, so it steps in |

## The tests came first

- `tests/system/stored_placements` has 15 nodes as each release left them, with all placing commands in the log and no write left in an intake chunk. They are a cell of 13 and one of two, as 0.1 and 0.2
  place by cell and 0.3 by pool. My first folders had a cell of nine, and those of 0.1 and 0.2 **passed with the rule changed on purpose**: up to ten nodes both rules give the same sets.
  At 13, three ranges get wholly other holders, and all three folders fail with that change.
- `Sets.ReleasedCommandsPlaceTheirRangesAsTheyDid` has a checksum of 300 random clusters, taken by linking the same test with 0.3's libraries. It also pins `form_pools`, which replay shares with the balancer.

## What it gains

The most sets that work must pass through between two nodes of a cell:

| nodes | domains | before | now |
|--:|--:|--:|--:|
| 16 | any | 3 | 3 |
| 24 | 24 | 5 | 3 |
| 32 | 32 or 8 | 6 | 3 |
| 32 | 3 or 4 | 4 | 3 |

The balancer's figures in docs/placement.md did not move. An upgraded cluster keeps its ranges on the old sets, as two sets for each node are tolerated; only ranges that move anyway go to the new ones.

## A calmer balancer

These come from the same trial, where a restart under load took 752 ranges to 5,552 in a minute. None was measured again on machines.

| change | why |
|---|---|
| only settled ranges set the usual reading for each byte | new parts have no history, so they lowered the median, and all the others split too |
| a range's peak of reading fades over twenty minutes | it moved with every change of jobs |
| a range splits for spreading at 1.5 times its share | in a table that was cut evenly, half were just over it |
| a pool with unreported new ranges gives none away | their weights are guesses |
| a heavy node may give a range away if that only lowers the peak | light partners hid it in the sums of its sets |
