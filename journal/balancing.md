# Balancing without shuffling

Decisions are pure functions of the layout and a survey, so `tests/balance/world.h` can run them to
rest in milliseconds and count the bytes copied. Every first guess below balanced well, and was wrong
about the cost.

## Between cells

The cases are one 20 GiB range on 8 cells, and 8 nodes joining 32.

| rule for a range at the end of a run | runs at the end | copied on joining, over the least possible |
|---|---|---|
| go to the neighbour's cell if that is lighter, else to the lightest | 95 | 2.10 |
| only from above the mean to below it; a new run only for a cell with none growing | 8 | 2.09 |
| the same, judged halfway through the move | 8 | 1.62 |
| and no balancing inside a cell that is still giving | 8 | 1.32 |

The second row surprised me. A cell that had given until it was just under the mean took a range from
its neighbour, was then just over, and passed one on: 246 moves between cells where 160 would do.

## Inside a cell

A node merges the partial results of neighbouring ranges, so runs matter here too. The case is one
32 GiB range on 32 nodes, which ends as 768 ranges.

| rule | runs | copied, over the table's size | fullest node over the mean |
|---|---|---|---|
| any range, to the set that gains most | 697 | 2.71 | 1.10 |
| only the ends of runs, preferring the neighbour's set | 224 | 4.61 | 1.10 |
| and only to nodes below the mean | 233 | 4.57 | 1.11 |
| and only from nodes above it | 20 | 2.84 | 1.29 |
| such direct moves first, then any that help | 27 | 2.87 | 1.18 |

I kept the last, and gave up some evenness for it: a job can choose among three holders, but it pays
for every run. With two ranges for each node, a small table stuck at 1.33; with three, at 1.17.

The fixed sets are a function of a cell's live nodes, so they change when one joins or dies. Forcing
every range onto the current sets would then move most of the cell (reasoned, not run). Ranges
instead stay where they are, until a cell has more than two sets for each node.

## At 1,000 nodes

A run with 1,000 processes showed the balancer making 2,905 copies to even out ranges of a few
kilobytes, and planning taking 14% of a saturated leader. It now ignores gaps under 1 MiB, and has a
budget of changes. Timing the planner then showed something worse: with a third of 1,000 nodes lost
and 10,000 ranges, one plan took 1,230 ms, enough to depose the leader in the middle of an outage. It
weighed every node for every range. Looking in the range's own cell first, and stopping at the budget,
made that 8 ms; a plan at rest takes 9 ms. I did not move planning to another thread, since copying
the layout for it takes 12 ms.

## A bug that only real processes showed

About one run in ten of the lost-node test repaired nothing for 20 s or more. The balancer called a
node silent after a fifth of `replace_after`, which the test had set to 2 s: less than one heartbeat.
Nodes whose reports arrived at the wrong phase never counted as spares. The simulator's heartbeats are
faster, so it never saw this. The balancer now uses the cluster's own list of suspects.

## One holder at a time

The log can replace all three holders in one command. But a prepared copy holds back trimming for
only a few seconds, so the first would go stale while the last was being made. Single swaps copy the
same bytes, and each leaves two of the old holders in place.

## Ranges under churn

The history runs kept 320 to 500 ranges for at most 20,000 records, which looked like slow merging. I
wrote 20,000 records to 5 nodes with their settings (16K ranges, 15 s of retention), and deleted 16,000:

| writes meanwhile | ranges before the deletes | 5 s after | 25 s after | 50 s after |
|---|---|---|---|---|
| none | 111 | 254 | 50 | 47 |
| 1,000 new and 1,000 deleted a second | 290, rising | 406 | 408 | 408 |

So merging takes under 10 s once the snapshots have expired. Until then a deletion adds to a range's size,
as does the record that it hides. With churn there are always 30,000 such versions beside 4,000 live
records, and pairs of ranges stay above the 40% at which they merge. The rule against merging ranges
that are filling may add to that; I did not separate the two. I changed nothing: those bytes are really
held, copied and scanned, and merging by live size would make ranges that split again at once.

## Reading as load

This was reasoned, and tested only in the simulator. Adding each range's read time to its weight would
move data whenever the mix of jobs changed, though a full scan loads ranges by their size, which is
weighed already. So only the excess over twice the table's median counts. A threshold for each range
would flap: its parts fall under it, and merge again. The threshold is on the table's whole excess.

## A split that merges kept putting off

The 10,000-chunk test failed once on a loaded machine: in 120 s, one of its three layout changes never came. Copies of it on
four threads showed 2,746 merges and no split. A merged range is new, and until its holders reported it, it was taken for an
average one. When reports took longer than `merge_after`, the hot range could be merged again in every round, and its size was
never known. A range is no longer merged until it has been reported. Six copies on ten threads then each split within their
first two jobs. That the failed run had this cause is likely, not shown: its counters were gone.

## The rules as of 0.6

| when | it |
|---|---|
| a holder has been silent for `replace_after` and is not in maintenance, is draining, or has a full, hung or failing disk | copies the range to another node; ranges with the fewest copies go first |
| a running holder lacks its copy, and has mended none in 4 × `replace_after`; or it has been left behind, and lags for as long | does the same |
| most of a zone is silent: a failure domain with at least eight nodes and a tenth of all | waits for `replace_zone_after` (an hour) instead, unless a range has two holders there, or its table has outgrown the nodes that it is on. Other holders are replaced as usual |
| a holder is as bad for 4 × `replace_after`, and there is no spare node | goes on with two holders; the third returns when a node does |
| a range has two copies on one machine or in one failure domain, and a node of another is up | moves one of them there |
| a range is above the size limit | splits it into parts of up to about 70% of it, inside one account if need be |
| two neighbours together are under 40% of the limit, unchanged for `merge_after` and not filling | brings them to the same nodes and merges them |
| a range spans pools | moves it back to one of a pool's fixed sets |
| several ranges of one value of the leading key, such as a hot account, share nodes | scatters them over nodes and pools, unless such ranges are over a quarter of the table |
| pools or nodes differ in load by more than about 5% | moves ranges from above the mean to below it |

A repair needs one whole copy in reach. With none it waits, and the range's jobs and writes fail
with an error that names it. A node that is back within `replace_after` causes no copying. A range that waits for a missing copy does not split meanwhile.

- **The size limit** is `range_bytes`, before encoding. In a cluster of more than three nodes, a
  table splits earlier, down to `spread_bytes`, until it has about three ranges for each node. A table that
  has never been written to is left as it was cut, and nothing merges in one that is being restored.
  Ranges grow past the limit once the cluster has as many as it can.
- **A range's size** includes the old versions and deletions that readable snapshots need. So deleting
  can split ranges at first, and merges follow after `snapshot_retention`.
- **Load** is a range's size, plus the bytes that its current writes will soon add. Each
  table is evened out by itself, then the totals are.
- **Reading** counts where it is uneven. Nodes report the time that jobs spend on each range, and a peak fades slowly. A range that is read over twice as much as the median, for each byte,
  weighs more once its table's excess is a quarter of a core, and of an average holder's work. It splits, to about a ninth of the size limit at least, and its parts spread, by their reading alone. Even scans move nothing.
- **Sets.** A pool has about as many fixed sets of three holders as it has nodes, each across failure
  domains, so few combinations of dead nodes take a range's majority. The sets of a node have
  different partners, far apart, so that a slow node can pass work to the whole pool. In a large pool, the likely relays and members of the log are in different sets. Balancing moves ranges only
  to those. A repair prefers a set that is already in use. Above two sets a node, the rarest is emptied.
- **New tables.** The node that is asked chooses their holders, and the log's command carries them. Commands of 0.3 and earlier carry none, and are replayed by the rule
  of their time, which must never change. That rule also steps in if a chosen node has begun to leave meanwhile.
- **Runs.** Only a range at the end of a run moves, and by preference to its neighbour's pool and set.
  So a pool holds a few long runs of a table, and a node can merge partial results before sending them.
- **Growing keys.** When the last range takes over 90% of a table's new bytes, its split also cuts off
  a small fresh tail, which moves to other nodes.

A node that joins gets its share by ordinary balancing. `chunkwise drain ADDRESS` moves a node's
ranges, intake chunks and vote elsewhere, and then removes it from the cluster. With its last range it stops taking jobs. It stays until its jobs
have ended and their results have been picked up, or have waited for `forget_after`. Draining never lowers
the number of copies: with only three nodes, it waits for a fourth. A node that holds nothing and has
been silent for `forget_after` is removed too, and joins again if it returns. But the third machine's nodes stay until it is replaced or they are drained.

A new leader starts its clocks afresh. Every node hears of every change, so the cluster commits at most
20,000 ÷ nodes commands a second, each with up to 1,024 splits, merges and moves. A node makes `copies_per_node` copies at once. Twice as many as it made since the last look may wait for their turn, so the looks do not set the pace. Plans are made on another thread than the log's, from a copy of the layout.
A large cluster is looked over less often: about every 1.4 s at 1,000 nodes and 10,000 ranges, and every 9 s at 2,000 and 400,000.
While jobs run, or lately have, only a few ranges move for balance at once; more in a large cluster. That does not limit repairs, splits, or moves to a node that is far below the mean load.
Copies are paced by each node's `compaction_bytes_per_second`, to 13 MB/s by default. Raise it on large machines to repair sooner.
