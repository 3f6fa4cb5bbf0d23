# Regrouping: a log's replay is one more loop

State at a key other than the leading one was replayed by the driver, one call at a time, and every large dict ended up there.

## The design

| option | outcome |
|---|---|
| Slice the loop three ways: project the key, run the state by key, join the results back by position | Reasoned only. It needs three new slices, and separate code for large sinks, joins and tangled state |
| Plan the loop with the other key as its leading key, and sort all its calls by position afterwards | Reasoned only. It handles one key, and no carried state beside it |
| Make the log a table, and plan its handlers as a loop over that table | Chosen. Large sinks, joins, chains of keys and union-find are all routes of one mechanism |

The first 18 test jobs that reached it were right on the first run. It also covered a case that was not designed
for: a test's "tangled" loop, which read one key and wrote another in separate steps, became parallel.

Whether a log is large is found by running the round with a limit and running it again. Letting each piece decide was the
first plan. It fails for dicts by account, which are small in every piece. It is also wrong for folds: a merge would join the
calls of two small pieces across a large one between them.

## Figures

16 million records with 80,000 accounts, one node with 8 workers, on 20 threads of a VM whose load average was 20 to 45. The
times are of the pass. The driver's replay was forced by raising the limits, and ran twice; both gave the same answers.

| loop | in the cluster, four runs | in the driver, two runs |
|---|--:|--:|
| the last amount for each counterparty | 4.6 to 5.6 s | 17.8, 19.7 s |
| a smoothed average for each of four channels | 1.9 to 2.2 s | 16.9, 19.1 s |
| union-find over the payments of 60 dollars or more | 1.1 s | 3.4, 4.8 s |

That is about 300 ns a row, of which the nodes' dealing and sorting took two thirds of the processor time and copying was
the largest single item. Keys that are tuples took 9 to 19 s, and keeping whole records 19 to 25 s, since both go through
values one by one. Packing them from native code is the next thing to try.

A first comparison showed no gain at all. The limit that was raised is capped by `job_memory_bytes`, so both sides had run in
the cluster; their equal numbers of rounds gave it away.

## Changes on the way

- **Folds by position.** A count that followed a regrouping cost a second exchange, of most of the rows. Ranking calls by
  position removes it. No clean comparison was made: single runs took 5.8 to 11.7 s before and 7.5 s after, under varying load.
- **Float sums by the leading key** are now added in place. The job's time went from 0.75 to 1.3 s to 0.11 to 0.19 s, in three
  runs each, but not alternately, and other work on sums came in between. One run with a cold cluster took 0.8 s.
- **A set's order.** Keyed sets used to be rewritten as dicts, which a held row could not be. The Python engine now notes the
  order of arrival, as native code always had. That also lets such sets be carried, which `customer_risk_tiers` needed.
- **The threshold grows with the cluster.** At 107 nodes two interactive jobs passed 32,000 groups and took 1.9 s against 1.0 s
  for other scans. The factor, one for every four nodes, is reasoned from that and not measured.

## What was wrong

Replaying each stretch's folded calls in turn seemed right for every fold. Random programs showed one exception, in 3 of 3,000
seeds: a leading key with tuple entries, cut by a piece, logged an entry that the next piece deleted. Such a key's calls are now
joined before they become rows.

Keyed state was at first never held, because its variable was left out of the logs. The answers were right, so only a probe
showed it. `test_regrouping.py` now checks the probes.

## In detail, as of 0.6

### When a log stays

Sinks that share no variable make separate logs. A log goes to the driver unless it uses a held variable or is too large.

| log | too large above |
|---|---|
| folded, and its variables may be held | `hold_above` calls. Listed addends and large operands count by their size |
| a list that is only appended to | the same |
| any other | a small part of that |

On a table of over 512 times `hold_above` records, a **pilot** finds that out before the first round. The driver runs the compiled loop on 16,000 records that its own node holds, which waits for no worker
and no other node. From how many groups recur among the sample's four parts, it foresees how many the table has (`pass/pilot.h`, `plan/forecast.h`). It cannot tell for a loop with a join or a rare filter,
or on a node without a replica.

Pieces and merges then report that a log is too large, with the types of its values, and the round is run again with rows as its
output. A job remembers this for each program, so an iteration pays once.

- A round that has begun may pass the limit by up to eight times, if the driver has the memory, and replaying that costs less than another scan.
- A piece gives up as soon as it is past that, or once its groups grow as if the whole table would pass it
  (`runtime/group_forecast.h`). Its holder then skips the other pieces, and the round ends once over half of the holders have answered. Keys that are drawn evenly
  from about half the limit may be taken for too many.
- A loop that makes a call for every entry of a large held collection, or assigns a dict's entries from it, writes rows from the start.
- Scalars get typed columns, dates and timedeltas included. So do the parts of tuples of up to 12 items, nested or not, and up to 32 parts of a record, an object,
  a dict with fixed str keys or a list of fixed length (`src/program/packing.h`). A scalar of up to three kinds, such as an int among floats, gets a column for each.
  Other values are encoded. A value that does not fit its columns costs one more round.

### Making rows

- Neighbouring statements that use one key, such as a test and then a store, are one call and one row (`plan/write/joined_calls.h`).
- Several folds at one key, such as a count beside a sum of floats, are **unfolded** if one of them has a row for each call anyway. A record then makes one row for all (`plan/route/unfolding.h`).
  In a table too small for [a hot key](../docs/internals/regrouping.md) to matter, a set of varied members counts as such a fold.
- A field that an unfolded call has twice is kept once.
- A kept record leaves out the columns that its stage never reads, if the stage takes each entry as it is completed (`plan/route/unread_columns.h`).
- A key that may be None is expected not to be, so that its column can order the rows. A None then costs one more round.
- Native code hands over its calls in **portions**, so its tables stay in the cache (`runtime/row_stream.h`). Each portion is folded
  apart. A sink's portions grow while many of one's groups were in the one before.

### Routes

| rows are sorted by | for | the next stage |
|---|---|---|
| a key, then position | dicts and sets that each call uses at one key; lookups in a held collection | keeps or joins one key's entry at a time |
| position | what is left after such a stage | has folds, carried state and further routes, as on the job's table |
| position, or [not kept at all](../docs/internals/in-order.md) | tangled state, such as union-find | is one piece, which the driver runs in native code. The receipt says `partly` |
| position | a list that is only appended to, or whose newest item alone changes | none: the rows are the held list |
| the source's key | a new dict with an immutable value at each of a held collection's keys | none: the rows are the held dict |

Up to eight large folded logs whose keys have one type are **joint**: they share one table, and one stage makes all their entries.

Rows by a key are in the order of its [hash](../docs/internals/exchange.md), and so are the entries that their stage makes. These keep another order, so that less has to move:

| rows | order |
|---|---|
| at the source's leading key, or by a tuple that starts with it | the source's. They are gathered where they already are |
| joined to a held collection | that collection's |
| with the type of the job's leading key, if their entries are held after the loop | by value, as the job's table is |

#### Groups

In a dict with a few large values, one row for each would put all its work in one place. So the log is parted by the dict's keys,
one or two levels deep. Each **group** of calls gets a table and a route of its own, as if its value were the variable
(`src/plan/route/groups.h`). The driver replays each group's first call, which gives the dict its order.

| values | most groups | route |
|---|--:|---|
| lists that are only appended to | 16, or up to 64 if they are long | the rows are the held list |
| sets that are only added to | likewise | one table for all, by member: a [family](../docs/internals/held-collections.md) |
| other sets, dicts and Counters | 12 | a stage by key, for each group |

The dict must start empty, or with values that are all alike and empty, and each call must make a missing value in the same way and then use that value alone. Only a dict of lists
is parted if another pass over the table, a `while` loop or a loop over a `range` uses it.

### Reading a held collection

| lookups | how |
|---|---|
| at the source's leading key | a **side**: the entry arrives in further columns of the row. So does a constant with over `hold_above` entries |
| at another key | the code that depends on them is logged, regrouped by that key, and joined there |
| from an inner loop, over a held source | an earlier pass joins the keys that each row will look up, and gathers the entries in a small dict for that row. The keys must follow from the row alone, and the values be immutable |
| `len`, truth | a constant |

A collection that the loop does not change may instead be **sent whole** to every piece. The driver reads its rows as plain data,
and makes no objects.

It must fit in the driver, and one of these must hold. Its size counts its entries and their items.

- No join can serve the loop, as with chains of lookups, a list's items, or a set in an operator.
- A join would log a list, set or dict for each turn of an inner loop.
- A join would need that earlier pass, or would decode a list, set or dict for each lookup. The collection is small, and
  the source has several times its entries.
- It is looked into at another key than the leading one. The same two conditions hold, and the source is far larger than it.
- The job has [page files](../docs/internals/exchange.md), and the collection's rows are under `job_memory_bytes`. It is then never
  fetched by an earlier pass.

For any other use, the collection is filled.
