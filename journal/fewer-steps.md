# Fewer steps

## The problem

On 498 machines [the slowest 1% of jobs take 14 steps](where-the-time-goes.md), and each waits for its slowest node. The aim was that 95% of interactive jobs take at most 6, and none over 12. **It was missed:** 84% do, up from 82%.

## Which steps

A temporary patch to the driver's link noted each round, gather and page with its call stack. The wide set's 230 interactive jobs of `batch2` to `batch6` ran on 12 one-worker nodes, with 6 million records and `hold_above=3000`.
So did 83 jobs written as a team's repository (600,000 records) and 40 with heavy state (a million), on 4 nodes with `hold_above=1500`. The table has the jobs of 7 to 45 steps. A script sorted the steps by their stacks, and tells void rounds only roughly.

| kind of step | wide, 41 jobs | team, 28 | heavy, 9 | wide afterwards, 36 |
|---|--:|--:|--:|--:|
| a scan of the table | 60 | 98 | 19 | 51 |
| a void round, which finds that a log is large | 38 | 55 | 16 | 15 |
| sampling and checking local keys | 19 | 3 | 1 | 9 |
| the first shuffle | 39 | 38 | 13 | 30 |
| a round on a scratch table | 99 | 75 | 25 | 85 |
| gathering what such a round wrote | 58 | 42 | 15 | 50 |
| copying to sort, rank or order | 35 | 22 | 4 | 20 |
| splitting a hot key | 78 | 0 | 0 | 76 |
| repairs and relays of a carry | 72 | 20 | 3 | 73 |
| pages | 26 | 113 | 31 | 24 |
| all | 524 | 466 | 127 | 433 |

No kind is a quarter of them. The void round was the one that most jobs had and none needs.

## What was built

| change | replaces | gain by itself |
|---|---|---|
| **a pilot:** the driver runs the compiled loop on 16,384 records of its own node | the void round; the page and the round that sampled for local keys | 35 of 640 steps, in the 82 wide jobs of three or more; and two with local keys |
| **joint logs:** large dicts with like keys share a table and a stage | a shuffle and a round for each | 2 steps, on 4 wide jobs |
| **a lazy list is sorted as it is made** | building it, and copying it to sort it | 2 or 3 steps and half of the rows moved, on 4 wide jobs. `sorted(txns, key=...)` gains too, which 5 of the team's have |
| a hot key's calls by key are rows from the start | its own void round | 1 step |
| a loop over a set goes in any order whenever its results seem only ranked or looked into | a second condition, of 32 times `hold_above` members | 21 to 15 steps on one job |
| a long slice from a list's start is read as it lies | numbering the list first | 2 steps |

| jobs | at most 6 steps | over 12 | all steps |
|---|--:|--:|--:|
| wide | 82% to 84% | 12 to 7 | 889 to 814 |
| team | 63% to 67% | 18 to 17 | 954 to 908 |
| heavy | 75% to 80% | 5 to 5 | 285 to 255 |

Each is one run, and all answers were the same as before. A job's steps vary with how its pieces are cut, by up to 5 where it has a hot key: the unchanged build gave 81% and 82%. The team's table is too small for a pilot as it is now set, and had one here.

**The count has steps that wait for no other node.** Of the wide set's 145 gathers, 75 sent no message: their rows stayed in place, or had come with the answers. Without those, 87% take at most 6 steps, and 5 jobs over 12.
The receipt still counts them, and does not count the messages that ask owners to sort before a page. A sample is not counted, since the driver's own node reads it.

## A pilot, and not sketches in the catalog

The plan was for segments to carry each column's distinct values, heavy keys and dependence on the leading key.

| option | verdict |
|---|---|
| sketches of columns | not built. Whether a log is large depends on the loop's filter and on keys that it computes, and a sketch knows neither. Routes also want the types of the values |
| flush a large table as rows, and never give up a round | it would build what a [recipe](lazy-collections.md) need not, as the choice comes before the rows. It is still the right remedy where a pilot cannot tell |
| a round on one of the node's own workers | it waits in that worker's queue, for 86 ms on average under load, and most loops would ask |
| **run the loop itself on a sample, in the driver** | chosen. It gives the very `Misfit` that a round would, so routes, recipes and heavy hitters needed no change. No format changed |

The sample is four stretches of the node's own ranges, at the job's snapshot. Only native code runs, with no library, so the job can see no trace. The reply is recorded for [checkpoints](long-jobs.md), since another node would give another.

A piece foresees its groups from their count as it doubles, and needs 2,000 of them. A pilot may see 100. So it counts in how many of four parts each group occurs, which gives the growth at two doublings with none of the noise of a prefix, and goes on
from how fast that growth slows (`plan/forecast.h`). From 2,000 keys it is within a factor of three for a million draws, of even or skewed keys.

**It is not free.** On 8 quiet cores, a job of one step waited 1 to 8 ms longer, about 20 against 16, of which 1 to 2 ms were the driver's. That is about what a void round costs on 12 nodes, and only one loop in five has one.
I first flew it from 32 times `hold_above` records, and now from 512 times, which is 16 million. **The gain on many machines is reasoned, and has not been measured.**

I first joined sibling logs one at a time, and planned the stage again for each. A test with 270 dicts then took minutes. They are now planned once, eight at a time.

A pilot first had no bound on its memory, and 16,384 values of 2,000 bytes ended a driver that had 64 MiB. A flight now ends after 2 MB.

A wrong "large" is dearer than I thought. On a table with just as many accounts as the limit, `account_pagerank` went from 14 steps to 28.

## The shape of the planner

| before | now |
|---|---|
| `Holding` was a pass's input and output, and each taker had to remember a list's open item | `run_pass` returns a `PassResult` or a `PassFailed`. A held variable is a `LeftHeld`, whose one `commit` adds that item |
| `PassFailed`, `NotSwept` and `NeedsOrder` were thrown through `LoopRunner`, `LazyPass`, recipes and hot keys | return values. Inside one pass, exceptions still unwind its stages |
| `put_off_loops`, `owed_checks` and a sort's own debt | one `AssumptionLedger`. A recipe that has been checked is now freed at once |
| four kinds of lesson in one map of `Misfit`s, under made-up keys | `Knowledge`, with a member for each |
| local keys were checked at three uses a key | priced in `plan/choice.h`, at about two. `explain` prints the price of the way that was taken and of the other, for these, sweeps and lookups |
| 66 upward includes | 22, by moving `loop_runner`, `plan_cache`, `StreamContext`, `groups` and `lazy` to where they are used |

**There is no one pure planner yet.** `plan_loop`, `LazyPass`, `Pass` and `Outlets` still each choose, a plan still holds its fallbacks, and most choices still scale `Holding::threshold`.

## Switches

There are 86, from 174. I made 33 plain code that had no rival. **I did not time them,** and for about half I found no figure under their names in the journal. The rest of those that went were of native code and the specialiser.
Three policies of scheduling keep theirs, since only many machines can judge them. The differential tests already turned a random subset off.

**Sieves are gone** (last in 6958e605's parent). Without them the fixed mix's `account_rank` takes 52 to 54 ms of workers against 43, and 4 steps against 6, on 2.5 million records. Its wait was the same, about 110 ms.
No wide or team job used a sieve. Three heavy ones did, and their workers take no longer without it.

## What is next, by the steps that it would save

1. **Hot keys** take 4 to 8 steps. The repairs of other seams wait for them, and a key's calls take a gather and a round of their own to reach their sinks, even if they are 64.
2. **Independent passes** still take a round each: 200 for a sweep of 200 thresholds, 14 for a count of each column's values. The driver would have to run ahead of their results.
3. **A list made from a held collection** is built before its first few are taken, as recipes are only of the job's table. So is a dict whose top keys are then looked up.
4. **Second tables** have no `rough_size`, and so no pilot. A loop with a join has none either. Both still have void rounds, and `four_way` of the team's jobs has three.
5. **State just over the limit** costs most: a whole scan is void, and four steps follow. On many machines the driver had better take several times `hold_above` from a round that has ended.
6. **Local keys** still take a scan of their own. The pass in place could emit the pairs itself, and be thrown away if a key is shared.
7. A node could remember which programs ran without a void round, and give those no sample. Small clusters could then have pilots too.
8. `needs_relay` takes four rounds of one piece, which a pilot could run.

Two things were left because they change headers that everything includes. `Source::places` and `rows/rename` served only sieves, and are dead. A sample is asked for by a combination of fields (`base/sample_page.h`), and should have one of its own.
