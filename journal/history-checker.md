# The history checker

The simulator's checks share their author's picture of the system. This one was written from the
promises and the user documentation alone, so that it would not share that picture's mistakes. Stack
traces of one crash were the only sight of the source.

## Rebuilding a snapshot from outside

An acknowledgement gives a batch's number, so there is no need to search for an order, as a general
linearizability checker does. Two things stay open: where a batch of unknown outcome landed, and the
order of batches that share a number. The options, of which only the last was built:

| option | why not, by reasoning |
|---|---|
| search over subsets of the open batches at each read | each guess costs a CPython run of the job, and one outage leaves a dozen open |
| retry each unknown batch until it is acknowledged | that applies it, so "never appears" would not be tested |
| have each job also return which batches it saw | changes how the jobs split, and takes the system's word for its input |
| give each batch a witness key, and bisect on it with `get` at older snapshots | chosen |

The bisection is made of ordinary recorded reads, so it also tests "in no earlier snapshot" at exactly
the boundary. For ties, a writer reads the contended keys back at its own snapshot. What is still open
gives a key several candidates, and the report counts such reads apart. I expected many. In the local
runs there were none: every unknown batch that was applied was pinned to one number.

Ties on a common key are rarer than I guessed: 0 to 15 pairs in a run of 3,000 to 9,000 batches.

The Python client remembers the newest snapshot and fails over, which could hide a stale node, and its
`get` and `scan` do not tell their snapshot. So half of the traffic is bare HTTP to one node.

A record of two minutes with 10,000 reads, 1,832 of them jobs, is checked in 13 s on four processes.

## What it found

| finding | how it showed | cause |
|---|---|---|
| jobs, workers and whole nodes crashed, with no fault injected | 211 `Internal` errors in the first 15 s, and no recovery | two classes named `chunkwise::Folder`: the linker kept one destructor for both. Only the whole program had both |
| a wrong answer | `hash_by_account` was wrong in 6 of 108 runs on 7 nodes, and in none of 98 on 5. Each wrong value was the hash of exactly the account's last 32 records | a stretch began with the per-key state of an earlier key; gone once that was fixed. Counts and sums over the same data were right, so only a job that depends on order showed it |
| `get(timeout=9)` gave up after 0.6 s | `LimitExceeded`, a few times in each run with faults | the node reported the end of one attempt as `LimitExceeded`, on which the client does not fail over |
| a chain that cannot be split was reported as parallel | the report lists each job with its mode | the receipt named the plan, though its guesses at the cuts could not hold |

One alarm was the checker's own mistake: the HTTP API names an exception `builtins.ValueError`, and the
recorder expected `ValueError`.

## The long run

No separate machines could be had at first, so the first 15-minute run was of 32 processes on one machine. It found
nothing new. Every finding above came in the
first five minutes of running on 5 to 12 nodes.

I expected the number of ranges to follow the table's size, which swings fivefold. It stayed between
about 320 and 500 for at most 20,000 records. Merges do happen, but lag far behind deletes. The reason is
in [balancing](balancing.md#ranges-under-churn).

## On separate machines, with held state

Commit `df1adc2` passed 15½ minutes on 32 machines, but its table was smaller than the default `hold_above`, so that run
was no test of state kept in the cluster. I added a regrouping job and a join, and had the report count held collections.
Commit `cd0270f` then ran once, for 18 minutes on 34 machines with `hold_above=30`, and had no violation
in 41,709 acknowledged batches and 9,183 jobs. Two things showed that no rule judges:

- While tiny ranges split and move all the time, `status` almost never counts no range short of copies: in 2 of 744
  samples, with a median of 21. It reached none 33 s after the load ended. So the machines were destroyed two minutes or more
  apart, without waiting for the sign that the guarantees name.
- One `load` ended in `Unavailable` with the words "may or may not have been made". The code was right, since the batch
  is in no snapshot, but the words are those of `OutcomeUnknown`.

Both were faults of reporting. A new range has a new id, which no heartbeat can name for up to a second, so it counted as having no
copies. A holder whose last report is older than the range now counts if it then had everything. My first rule, "if it reported
nothing missing", also counted a node that had just come back with an empty disk, and the new test caught that. In a local run with
faults, 23 of 28 samples then counted none. The `load` had passed on the log's words for a page's staging, and now has its own.

## With gates, long windows and large values

Comparing the user documentation with the workload showed paths that no history had reached: a window or a balance that spans the hot
account's pieces, a result that streams, a large argument, a load staged on several nodes, a new column and a detached job. I added them.
Recording a result of up to 8 MB whole would have swamped the record, so a long answer is kept as a digest. A mismatch then does not show
where the answers differ. Retention rules stayed out: the model would need the time of each expiry.

Commit `3fc8680` then ran once on 32 machines, with gates and a dedicated log, and had no violation in 18½ minutes, with 44,187 acknowledged
batches and 8,696 jobs. Its 47 faults included wrong clocks and a slow disk. The nodes' counters show at least 26,534 calls passed through gates, 69,875 carries handed
from holder to holder, and 1,016 fetches of large arguments. What no rule judges:

- The closing scan of 20,306 records in about 500 ranges took 9 s on the healed cluster. The recorder gives a scan 9 s, so it gave up four
  times, and the closing round used 52 of its 90 s. A `scan` by the Python client took 9.3 s too. I did not find out why; my guess is one page
  for each range, read in turn. A slower cluster would fail `recovery` for this alone.
- Two errors name a misleading cause. Eleven batches with a timeout of 10 ms were told that their cell "has more writes than it can take",
  at about 40 batches a second in all. Six gets, each just after all machines had lost power, were told that a holder "does not know the table or its columns".
- Jobs dropped a duplicate result for 3.1% of their pieces, against 0.04% in the run before. The workload differs too, and I did not find the cause.

## With two relays, a memory budget and saves that replace

Three new promises had no check.

| promise | check | what it leaves out |
|---|---|---|
| `save` replaces or appends at one snapshot | the target starts with two records. Bisection between that snapshot and the last must meet only the old or the new contents, and any state between them lies in its way | two saves to one table at once |
| a second table is read at the job's snapshot | the job joins the changing table with itself | a different table, which would need a second model |
| no job takes a node down | a job that allocates without end, which must never be answered | floods, and memory taken in pieces |

Commit `cde4c65` ran once on 32 machines for 8 minutes, and had no violation (its figures are in `docs/checking.md` of `478b51af`). Clocks were left alone,
so the `retention` rule was on. What no rule judges:

- **An error gives dangerous advice.** During three partitions, 21 errors said that a node "has a log that ends at epoch 11210, and knows that 26638 was
  committed", and offered `trust-disks --accept-loss`. No disk had lost anything, and each partition healed by itself. The two nodes that said it seem to
  have been former members of the log. An operator who obeyed could lose writes.
- The closing scan is still slow: it gave up twice at 9 s, and then took 6.8 s.
- Nine of the 17 hoarders that ended in `LimitExceeded` reached their timeout of 9 s before their memory limit.
- Jobs dropped a duplicate result for 1.0% of their pieces, against 3.1% before.

## Reviewing changed tests

Two scheduling tests had compared one job's wait with another's, and were changed to medians of seven. The old tests were wrong: over 20 seeds
a plain scan alone waited from 139 to 466 ms. But a median lets three of seven jobs wait for any time. The tests now take 30 jobs, and hold both
the mean and the longest wait to the old limits. Every lookup must keep to its limit. Over 24 seeds:

| against a plain scan | limit | means, at most | longest waits, at most |
|---|--:|--:|--:|
| three rounds | 1.5 | 1.32 | 1.34 |
| sixteen rounds | 3 | 2.30 | 1.94 |
| a scan beside 30 iterations | 1.75 | 1.73 | 1.74 |

The same commit had given `simulate_scale`'s clients 2 s for a first attempt, where the real client gives 0.6 s. That flattered it: on 300 nodes
with 1,500 batches a second, the median job around a leader's death waited 310 ms, against 698 ms with 0.6 s. It is 0.6 s again.

### Since 348de94

I read the changes to existing tests up to `cde4c65`, looking for weaker limits, workloads, seeds or assertions.

| test | change | verdict |
|---|---|---|
| `test_full_disks.py` | deleted, with the disk reserve and a limit in the guarantees, by a commit about something else (`1b1b002`) | an accident: the commit held a tree from before a rebase. Restored. A search for files that went back to an earlier version found no other such commit |
| `back_pressure_test.cpp` | two new relay tests took the longest wait of the reads that had ended | a read that hung would pass. They now count the reads |
| `retries_test.cpp` | the test that a receipt counts `intake` chunks became one of a job's time | **looser**: only `replica_test.cpp` checks that path, and nothing checks the receipt. With two relays I could not make a replica lag for certain, by pausing both or by restarting a holder |
| `log/fault_test.cpp` | reckless runs do not use founding disks, after seed 1207 failed | those disks are new to the test, so it loses nothing. The failure is real, and the guarantees name it as a limit |
| `write_test.cpp` | at most 260 epochs a second, from 110 | for over 1,500 batches, from 500, so each epoch must hold more |
| `test_many_groups.py` | one case no longer expects keys to be forgotten | its entries are now listed without a search for their groups. The answer is still compared |
| `cases/carried.txt` | one loop is `sequential`, from `partly` | records are now picked only from tables above `hold_above`, which `random_picks.py` tests. No recorded answer changed |
| `test_large_state.py`, `jobs/regrouping.h` | `{}` may be saved; jobs get less memory | the first is a feature, tested in `test_saving.py`. The second keeps small tables spread over nodes |
| `vector_loop_test.cpp` | a price is capped at 99 before it is used as a float | one term is narrower, and the grammar has many new ones |
| `test_cover.py`, `test_sandbox.py`, `test_cli.py`, `test_past_a_break.py`, the simulator's rollbacks | follow the product's changes | as strict or stricter. A raised `stall_limit` was taken back |

## What it would miss

The local faults come one at a time, and none of them cuts the network or loses unsynced data. An
acknowledgement sent before the sync would pass every local run. Its checks were shown to fail on
doctored records and on the real bugs above, not on planted bugs.

## After the last fixes

At `583a23b`, five local nodes for 3 minutes with 32 faults of 16 kinds: 6,873 acknowledged batches, 73 of unknown outcome, and 8,528 exact reads, with no violation. The simulator passed
3,600 new seeds, and three program generators 12,000.

## The rules as of 0.6

| promise | check | rule |
|---|---|---|
| An acknowledged batch survives, is in its snapshot and all later ones, and in no earlier one | every `get`, `scan` and job is compared with its snapshot. A third of them ask for an older one, often the number just before an acknowledgement. The record ends with a full scan | `get_answer`, `scan_answer`, `job_answer` |
| A batch is atomic, and its last operation on a key wins | batches span ranges and repeat a key | the same |
| A refused batch is in no snapshot | it is left out of the rebuilt ones. Some batches have a bad last record | the same, `refusals` |
| A batch of unknown outcome is whole from some snapshot on, or in none | one key of it, which nothing else touches, is read at older and older snapshots to find where it took effect. All its other keys must agree, in every read | the same |
| Batches with one number apply in one order for every reader | all writers overwrite pairs of keys at the two ends of the table. The orders that readers see must have no cycle | `one_order` |
| A retry is applied once, and gets the first snapshot | acknowledged batches are sent again, to other nodes and after later batches | `applied_once` |
| A job's result is that of one machine, with no record missing or counted twice | CPython runs the same function on the rebuilt snapshot. Types, float bits, dict order and the job's own exception must be equal. An answer of over 50,000 characters is compared by its SHA-256 | `job_answer` |
| A load shows whole at its commit, and its later page wins | pages are staged on different nodes, the last one first | `get_answer`, `scan_answer`, `job_answer` |
| A new column changes no other value, at any snapshot | each process adds about one while the others work | the same |
| A detached job can be picked up through any node, and a saved result is the job's | some jobs over HTTP are detached. With `--save-share`, some are saved and read back through another node | `job_answer` |
| A detached job outlives its node | the client asks whether it has a copy, and picks it up after `--pick-up-after` seconds. With a copy, it may be lost only if the nemesis stopped its node and another meanwhile. Without one, only if a fault struck its node. Faults from outside the record excuse nothing | `kept_jobs` |
| A save that replaces or appends takes effect whole, at one snapshot | two thirds of saves go to a table with records. Its snapshots are bisected, and each must hold the old records or the new | `job_answer` |
| A save into a table that the job read undoes no change | with `--backfillers`, racing jobs add one to a counter in an eighth of a table's records, while some of those are written and deleted. Each read must show every key's last change, and every save once and whole | `backfills` |
| Users who take turns on the same drivers and workers get their own answers | with `--users`, each job is sent by one of them, who may only read | `job_answer` |
| Updates, deletes by prefix, tags and purges keep their promises | with `--curator 1`, a client makes them on a table of its own. Each read, at a tag too, must show exactly the changes before it. After healing, a purge must finish. Only the simulator, `test_erasing.py` and `test_purge_faults.py` search the disks | `curation` |
| Counts, heads, samples and an exception's record are exact | with `--explorers`, clients ask for them, and each is compared with its snapshot. The checker works out a sample's accounts itself. An exception without its record is only counted | `count_answer`, `head_answer`, `scan_answer`, `job_answer` |
| A load, a save, a new column, a retention rule and a drop are each made once | with `--stewards`, clients that lose a quarter of their replies do all these to a table of their own, again and again under one name | the client checks, and `timeouts` reports it |
| A retention rule deletes only what is too old, for good, and nothing once it is cleared | the same clients write fresh, old and timeless records around their rule | the client checks, and `timeouts` reports it |
| A lowered right holds, and a backup restores its snapshot | with `--keepers`, a client lowers a user's right between two writes, backs the table up before and after writes, deletes, updates and a new column, and compares what a restore gives | the client checks, and `timeouts` reports it |
| A second table is read at the job's snapshot | one job is given the changing table again as its second, and joins the two | `job_answer` |
| No job takes a node down or stops others | with `--hoard-share`, some jobs allocate without end. They must get an error, while every other rule holds | `refusals`, `error_kinds`, `node_exits` |
| A read uses the snapshot that it asked for | compared with the receipt or the response | `asked_snapshot` |
| Reads never go back, for one client or across clients; a new batch is numbered above all that was seen | each operation against all that ended before it began. Half of the traffic is bare HTTP without `Chunkwise-Seen`, so that the client cannot hide a stale node | `real_time` |
| Code that cannot be split is never answered wrongly | a job whose every step depends on the last must be exact, and one that reads the clock must be refused | `job_answer`, `refusals` |
| Missing data is an error that names its cause, never a partial answer | only the errors documented for that call may occur, and `Unavailable` must name a range, the log or nodes | `error_kinds`, `named_causes` |
| A snapshot is kept for `snapshot_retention` | no `SnapshotExpired` sooner. `record` needs the cluster's setting in `--retention-seconds` | `retention` |
| A failure costs only time | every call ends within 10 s of its timeout. After healing, every node takes a write and runs a job within 90 s. No local node stops by itself | `timeouts`, `recovery`, `node_exits` |
| Lost copies are replaced | within those 90 s, `status` must count no range short of copies | `copies` |

| local fault | what happens |
|---|---|
| `kill`, `kill_leader`, `kill_relay`, `kill_two`, `kill_all` | SIGKILL, and `chunkwise up` up to 6 s later. Nodes are replaced after 3 s |
| `pause`, `pause_leader`, `pause_relay`, `pause_two` | SIGSTOP and SIGCONT |
| `slow_relay` | a relay runs for 2 ms in every 150: enough to answer pings, but not to keep up |
| `reboot`, `reboot_all` | a kill that also erases the marks |
| `old_disk`, `old_disk_reboot`, `empty_disk` | the node's folder goes back by some seconds, or is removed |
| `corrupt_disk` | files have a bit flipped, are cut short or are removed |
| `stop`, `maintenance` | only if `--faults` names them: a node gets SIGTERM, in the second case once it is in maintenance. Add `--set=checkpoint_interval=0s` to have every job go on from checkpoints |
| `drain`, `full_disk` | only if `--faults` names them: a node is drained and comes back, or runs on a small file system that another program fills |
| `cut`, `cut_leader`, `cut_relay`, `cut_two`, `cut_one_way`, `cut_between_two` | likewise: packets between nodes are lost in silence, while clients reach them all. Each node then runs with TLS in a network namespace, which needs root |
