# When to give a node's work to another

## The problem

A killed, paused or cut-off node may add at most 1 s to a job. With 40 jobs in flight a healthy node
may take several seconds to answer: in the simulator's test of 40 jobs on 5 nodes, the last takes over
2 s with nothing wrong.

## Options

The first three were rejected by reasoning, and not measured.

- **A timeout on the request.** Any value under 1 s fires for every request under load, and doubles
  the load.
- **Hedge at a percentile of recent waits.** Waits differ a hundredfold between programs, and a new
  program has no history.
- **The cluster's own list of suspects.** It takes about 2 s, and says nothing of a cut between two
  particular nodes.
- **Ping whoever is being waited for.** Job code runs in other processes at lower priority, so a
  loaded node still answers. A round pings after 100 ms of quiet and replans after 400 ms more. All
  rounds share one ping for each peer, and any answer counts as one.

A node that answers pings but hardly works is hedged by comparison with the round's other nodes, from
a budget of 2% of requests.

A job has many rounds, and must not pay for one fault in each. It keeps the same heads throughout,
and the driver's node passes its list of silent nodes to a new head, since a paused head is usually a
holder too.

## Which results to keep

Keeping every result and searching for a tiling would waste the least work, but holds duplicates in
memory. The ledger keeps a disjoint set, and lets a result replace those that it encloses. That covers the
common race, in which a retry is in two halves and the original arrives after one of them.

## A range without a majority

Heads left such a range alone, and the driver's node tried another head after each refusal. On real
processes the test for the named error then failed about one run in three: within 250 ms the job found
a head that had not yet heard of the deaths, and was answered from the last copy. The answer came from a whole
replica, but whether a job waited depended on luck. The driver's node now keeps back the ranges that it
knows to lack a majority. The test had a race of its own too: it asked several nodes for their suspects,
and took an earlier pair's for the current ones.

## Evidence

In the simulator (`tests/jobs/retries_test.cpp`), on the real store:

- Each of 8 nodes in three cells is killed, paused or cut off during a job of five rounds. None adds 1 s.
- 40 jobs on 5 nodes cause no hedge for silence, and at most 5 for slowness.
- 600 seeds of random rounds, with splits, merges, moves, duplicated and delayed messages and a
  fault in every job, gave no wrong answer. CI runs 20.

## A save whose node is lost

The lost node had made the table, so the client's next attempt was told that it exists.

| option | why not |
|---|---|
| the next attempt loads into the same table | a node that was only paused wakes, sees its client gone, and drops that table, by then complete |
| take over any empty table of that name | it may be somebody else's |
| load under a hidden name, then rename | the cleanest for readers, but it needs a new log command, and a retry must still know its own result |
| **each attempt has its own table id, which shows the call and the attempt's number** | |

A later attempt drops the earlier one's table, even a complete one, and makes its own. Every command names a table by id, so the
earlier attempt can then do no harm. If the client is lost together with the node, an empty table stays.

## The rules as of 0.6

| what happens | what the round does | added wait |
|---|---|---|
| a holder or head dies | plans its keys again | a round trip, and the lost work |
| it is late (among six or more, 35% slower than half the others or 5% slower than all, plus 15 ms), unless fresh news shows it no further behind than the cell, or than the other holders of its keys | **recalls** the pieces that it has not started; other holders run them at their old place in the queue | a round trip |
| it neither does a short share nor gives it back | asks the other holders too | 0.15 to 0.3 s more |
| it is paused or cut off | pings it once it is quiet or late, and plans again when a ping has gone unanswered for `silence_limit`; the first request stays open | about 0.6 s, once for each job |
| it answers pings but takes several times as long as the others, and as its share should | asks the other holders too, once a round and from a small budget of requests | |
| an order or its answer is lost, though the node answers pings | asks every 2 s whether the node is at work on it, and if not sends it again | 4 s |
| its replica lags | the holder refuses after 300 ms, and is avoided for 3 s | 0.3 s |
| the range has split, merged or moved | the holder serves what it has whole, and refuses the rest | a round trip |
| a block fails its checksum | the holder checks and repairs its replica; another holder is asked | a round trip |
| a worker is killed from outside | another holder is asked; if that keeps happening, `LimitExceeded` | |
| the driver is killed from outside | its node starts the job again; the third time, `LimitExceeded` | the lost work |
| a range has no majority | waits until the job's timeout, then `Unavailable` naming the range | |
| the driver's node dies, or is drained and removed | another node goes on with the job, at the same snapshot | |
