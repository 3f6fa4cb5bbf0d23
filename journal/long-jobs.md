# Long jobs while nodes fail

**Problem.** A job with large state began again whenever a node with some of it was lost, or paused for 2 s. A job of 30 s therefore never ended while one node of eight restarted every 10 s.

**Outcome.** [Long jobs](../docs/guide/long-jobs.md) has the design: recorded calls, copies of tables and of dear runs, and recomputation for whatever has no copy. Nothing here has run on separate machines.

## Copies or recomputation

| option | what became of it |
|---|---|
| recompute from the job's start | what there was. It never ends |
| recompute a lost part from its writers' kept runs | reasoned about only. The lost owner was a writer too, and its runs came from its lost part of the table before, and so on back to the start. The exchange's way to keep runs was deleted |
| recompute only inside a round, by taking a lost node's results out of the ledger | built. Alone, with rounds of 30 s and a restart every 10 s, the job ended only once the faults did, after 1,130 s. It stays for runs that have no copy |
| copy every table as it is made, and retry the pass in the driver | reasoned about only. An iteration would send each row twice, and the driver's own node would not be covered |
| **copy some tables, and replay the driver's calls up to them** | built. It needs no change to the driver, and the same path serves another node |

The fear was that a second driver would choose other plans, since they depend on how pieces were cut. Giving it the first one's replies removes the cause, and a digest of each request checks it.
All 112 large-state jobs of the five tuning batches were run on 30,000 records with a checkpoint before each round, and then resumed on another node. None asked for anything else, and all answers were the same.

Whether a moment can be a checkpoint depends on runs that the driver knows of and has not gathered. The node cannot read results, so each result counts its runs, and the node subtracts those that are gathered.

## Wrong guesses

Each was found in the simulator, on eight nodes with a fault every 8 to 12 s. Figures are times the undisturbed run.

| guess | what happened | now |
|---|---|---|
| a lost node can be avoided for 15 s, and four times that the next time | in a rolling fault several were avoided at once | 2 s, and longer only if it fails again soon |
| new tables will use a node that is back | they lay beside the old ones, and four nodes of eight ended up with everything | a table that was made without a node is no neighbour once it is back |
| a restarted owner can take its shards back at once | it ran its 30 s share again alone, while all the others restarted in turn | the keys that a round still lacks are spread |
| so give its shards away for the round | the one node that never restarted collected 90% of the keys: 10.7 times | only undone keys move |
| one copy of a run is enough for a round | a rolling restart reached both, and a keeper that had restarted before the answer came was believed: 3.0 to 8.6 times | copies name their process, and are made again: 1.4 to 1.8 |
| whoever is late is slow | a node that had paused for a moment was left for 15 s, and so were nodes that only had a queue | silence and queues are left out |
| a job is long by its age | short jobs that queued took checkpoints | it is judged by its pieces' time |

## Figures

The simulator, in one cell and in two. It charges nothing for copying.

| rounds of | restart, or stop for up to 4 s | pause, or cut-off, for up to 4 s |
|---|--:|--:|
| 3 s | 1.01 to 1.28 | 1.22 to 1.37 |
| 33 s | 1.34 to **1.82** | 1.08 to 1.41 |

With rounds of 3 s, a fault had 0.04 to 0.31 passes run again. **Rounds of 33 s miss the aim of 1.5** when nodes stop: a restarted node idles until the others have finished, and a shuffle that meets a fault loses its pass.

Eight real nodes on four threads, with PageRank on 2 million records. The machine had a load of about 100 on 32 threads, and undisturbed runs differed by up to twice, so trust the counts. One run each:

| every 10 s | faults | new drivers | undisturbed | took |
|---|--:|--:|--:|--:|
| SIGTERM and a start | 3 | 0 | 34 s | 35 s |
| SIGKILL and a start | 2 | 2 | 27 s | 30 s |
| a pause of 2 s | 5 | 3 | 35 s | **54 s** |
| the driver's node is killed, once | 1 | | 32 s | 33 s |

An earlier build took 151 s for 59 s with pauses, while the simulator's tests shared its threads.

While nothing fails, 60 turns took 24.2, 25.7 and 28.0 s of processor time without checkpoints, and in turn 23.6, 26.8 and 25.7 s with 5 to 9 of them. They sent 1,033 to 1,055 MiB, and 1,063 to 1,156. By the clock they took
7.6, 8.6 and 11.3 s, against 6.8, 11.4 and 12.0 s, as the machine's load rose from 40 to 104.

## The driver

A replay repeats all that the driver has computed. A forked copy would avoid that, but the sandbox allows no fork. A standby hides a replay that is shorter than the time between faults: 1.21 times for a driver that takes 150 ms a turn.
With 1 s a turn and replays of up to a minute it took 5.3 times, in a version that started the next standby later. That limit stays.

A submitted job could have been a command in the log, but it can be run again, and every `submit` would have paid for a sync. So it has one copy in another node's memory, and the two watch each other through the layout, with no message of their own.
A backup node takes a save over as the *same* attempt. Otherwise a client could be told that its save was cancelled, and a later attempt then make it.

## Maintenance, and a slow leader

A node in maintenance is only never counted as lost. Its end is kept both as a time of day and as a length, and the leader goes by whichever comes first, so neither a wrong clock nor a change of leader prolongs it alone.

A leader cannot judge itself by round trips, since its followers look just as slow from there. So each member reports how late its own timer fires.

## Tests

`tests/jobs/checkpoint_test.cpp` has the simulator's, with a job whose requests depend on how the round before was cut. `tests/system/test_long_jobs.py` has real drivers, takeovers and maintenance. The history check runs with a checkpoint before every round.

## Tables placed without a sample made faults dearer

That [shortcut](one-deal-and-few-owners.md) came at the same time. With both, the simulated job of 3 s rounds took 1.53 and 1.54 times its usual time under cuts, and failed its test.

| in one cell and in two | restarts | stops | pauses | cuts |
|---|--:|--:|--:|--:|
| as merged | 1.13, 1.20 | 1.29, 1.31 | 1.34, 1.40 | 1.53, 1.54 |
| a call is sent again as soon as its node answers pings | | | the same | 1.39, 1.53 |
| an earlier table's placement is preferred | the same | the same | the same | the same |
| **a job that has a checkpoint asks for a sample** | 1.05, 1.08 | 1.18, 1.27 | 1.21, 1.28 | 1.35, 1.32 |

I do not know why the last helps, and some of it may be a longer usual time. My guess was that the sample meets a cut before any rows move, but restarts gain too. The second row may be worth having by itself.

## Slow owners and long rounds in full, as of 0.6

### Long rounds

A round of a minute would never end if every fault restarted it.

- A holder answers a long share in **instalments** of at least 3 s, and the head plans the rest afresh.
- Its runs get a second copy if they took 16 times as long to make as that costs. Until the round ends, a run that is down to one copy is copied again.
- A result whose runs are lost all the same is taken out of the ledger, and its keys are run again.
- If all its runs have copies, a shuffle that meets a loss is made again from them.
- Keys of a saved table that a round still lacks at its end are shared among up to eight nodes.

### Slow owners

A head reports each holder that took over twice as long as the usual one, allowing for its records and its queue. If the usual share of a scratch table takes 0.4 s or more, it also recalls
the pieces that the last holders have not started. A job leaves a node that has caused most of its waits, once those are a good part of its recent time. Any busy node stalls now and then, so a job that is not yet long waits for several seconds of them. It leaves at most a third of the nodes.
