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

## A head that never gave up

With a chunk's three holders dead, a job on its table should end as `Unavailable`, naming them. In 7 of 32 such jobs it ended as `LimitExceeded`, advising a longer timeout.
The first guess was that the refusals had not lasted long enough to be blamed. Counting them from the round's start changed nothing (6 of 32).

A trace showed that the driver's node had had no refusal at all. A head asks lagging holders again while any request is open, and once it had two under way each
kept the other going. Requests to holders that have lagged no longer count: 0 of 20.
