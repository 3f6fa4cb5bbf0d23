# Young jobs pay nothing for recovery

**Problem.** [On 64 busy machines](two-hundred-machines.md#the-fifth-question) checkpoints cost the everyday mix a seventh. On 320 the rate fell from 35 jobs a second to 15, 19 jobs left a node for being slow, and each node's pings went from 4 a second to 20.

## Causes

These come from reading each mechanism of [long jobs](long-jobs.md). Each took a busy cluster for a faulty one, and answered with more work.

| mechanism | began when | under load | now begins when |
|---|---|---|---|
| checkpoints | rounds' longest lanes came to 0.5 s | one hot key is enough for that. Each sorts and copies every table, and takes about ten messages a node | the job is 6 s old, and they come to 1 s |
| watching a round's runs | the round had taken 1 s **by the clock** | each head pinged every holder that had answered, five times a second. One ping that took 0.4 s had that holder's result thrown away and made again | the job is 6 s old, and one result has 1 s of processor time behind it |
| leaving a slow owner | any job had waited 0.5 s for one node | a node that makes deltas stalls for longer. The job then waited for a checkpoint and a move, even with `checkpoint_interval=600s` | a long job has waited 1 s, or another 5 s |
| recalling an owner | the usual share took 0.4 s by the clock | without a saved table the keys could only go back to the same owner | the job is also 6 s old |
| copying runs | a share's wait and work came to 2 s | recalled shares have waited that long | the job will also be 6 s old at its end |

In the simulator, jobs of 1.4 to 2.3 s on six nodes sent 49 to 79 messages for checkpoints, and now send none. Twelve nodes sent 110 pings while two rounds waited for one of them.

Age alone would not do, since on 320 machines jobs of little work took 6 to 20 s. Work alone would not either: a job of 30 s on a shared machine has under a fifth of that in its longest lanes, and with a threshold of several seconds it would be half done before its first checkpoint.

## What it costs long jobs

The first fault may cost 6 s, where it cost one. Two older weaknesses then failed tests.

- **A slow owner was never left**, and the job took 3.5 times its time. It was recalled in every round, and the wait that was counted left out moving and running what it gave back. The old threshold happened to be met in the first round. That wait now counts twice.
- **A fault met the shuffle after a round of 33 s** three times in a row: 4.45 times. Those runs had copies, but a shuffle used them up. Now it leaves them, and is tried again.

Youth was first six intervals of any length. With an interval of 2 s, a fault at 10 s then cost a test's job everything: 1.53 times. It is now at most 6 s.

## Figures

In the simulator, with a fault every 8 to 12 s, a job of half a minute takes 1.06 to 1.49 times its usual time. Rounds of 33 s still miss the aim of 1.5: over twelve seeds they took 1.06 to 1.76, apart from one run of 1.99 and one of 2.69.

These are eight real nodes on three threads of a shared machine, with PageRank on 2 million records, beside 13 small jobs and 9 writes a second. All answers were the same, and no job or write failed.

| every 10 s | seconds | again, with earlier standbys, as the machine's load rose from 44 to 152 |
|---|--:|--:|
| nothing, between the others | 38.8, 33.5, 36.5, 38.8 | 30.4, 35.3, 51.7 |
| a pause of 2 s | 53.7 | 36.4 |
| SIGKILL and a start | 54.0 | 52.3 |
| SIGTERM and a start | 42.1 | |
| one node runs for an eighth of the time throughout | 50.4 | 54.3 |

So pauses and kills cost 1.46 times the first column's mean, which is within the noise of the aim.

## Standbys start sooner

A standby used to start only after one whole replay, and late in a job that is most of its time. It now starts at the first loss that the copies cover. With a driver that takes two thirds of a job of 61 s, over four seeds, restarts went from 1.04 to 1.51 times to 1.04 to 1.14,
and pauses from 1.27 to 1.86 to 1.21 to 1.30. Where the driver takes nearly all of it, a standby never catches up, and pauses still cost up to 1.73. Nothing helps when the driver's own node is lost: a standby elsewhere would double that work while nothing fails.

## Why a job with a checkpoint asks for a sample

[That](long-jobs.md#tables-placed-without-a-sample-made-faults-dearer) had no known reason. After each fault the cuts are chosen anew, and later tables lie beside that one. Runs' sketches are too few for even cuts, and each round waits for the fullest owner.

| cuts from | fullest owner, in even shares | restarts, four seeds | cuts of the network, four seeds |
|---|--:|--:|--:|
| sketches | 1.07 to 1.34 | 1.13 to 1.34 | 1.47 to 1.62 |
| **a sample** | 1.05 to 1.10 | 1.05 to 1.13 | 1.31 to 1.48 |

So it stays. The usual time is the same either way.

## Tests

The tests after `AShortJobSendsNothingForThem` in `tests/jobs/checkpoint_test.cpp`, and `ALossInTheShuffleAfterALongRoundDoesNotCostThatRound`.
