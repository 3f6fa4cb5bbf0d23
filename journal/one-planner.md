# One planner, fewer steps, and what could be deleted

This follows [fewer steps](fewer-steps.md). The aims were that 95% of interactive jobs take at most 6 steps, that one pure function makes a pass's choices, and that the splitter falls from 120,500 lines to under 116,000 with no upward include.
**The steps and the size were missed,** the planner makes most choices but not all, and 16 of the 22 includes were left. They [were ended later](#the-last-upward-includes).

## How steps were counted

A temporary patch noted each round, gather and page with its stack. The 285 interactive jobs of `batch2` to `batch7` ran on 8 one-worker nodes, with 4 million records and `hold_above=1000`, so that dicts by merchant (10,000) are held.
Each figure is one run on a busy machine, and every answer was the same as before. Whether the hot account is split depends on how its pieces were cut, which moves about eight jobs by 5 steps either way.

| build | at most 6 steps | over 12 | all steps |
|---|--:|--:|--:|
| before | 240 (84%) | 16 | 1,385 |
| a round may finish with up to 8 times `hold_above`; a relay's trial is a pilot's | 250 (88%) | 13 | 1,220 |
| the small changes below, and the receipt counts what a gather really waits for | 252 (88%) | 12 | 1,166 |

**The third row changes the ruler.** A gather was one step. Now it is none if its rows stay where they are, and two if their keys are first sampled. Sorting before a page or a join is counted too. Jobs gained or lost up to 3 steps by that alone, and it saves no time.

A last run had all of this, others' work of the same day, and pieces so short that a scan has 800 and the hot account 40. That is nearer to a large cluster, and has no "before". It gave 250 jobs (88%) with at most 6 steps, and 9 with over 12. Of `batch7`'s 55 it was 49 and 5.
There a scan that sums floats by account takes 6 steps, which the cost model does not know.

**From 10 to 40 nodes,** with 100,000 records each, the serial time of 44 of those 55 grew at most 1.5 times. That is one run at a load of 130, so only three are sure: `model_auc` 4.9 times (it brings a list to the driver),
`category_outliers` 2.9 (a relay, 21 steps to 88) and `unmatched_refunds` 2.1 (its hot key is split, 2 steps to 6).

## What was built

| change | gain by itself |
|---|---|
| **A round that has begun may pass the limit.** The driver takes what costs less to replay than the scan did, up to 8 times `hold_above` and its memory. A pilot still judges by the plain limit | the most of any. `devices_touching_fraud` 15 to 3 steps, `customers_also_shop_at` 11 to 2, `point_of_compromise` 11 to 4, `cross_border_corridors` 12 to 1. It costs a void round up to 8 times the records: `likely_landlords` reads 1.7 tables, where it read 1.4 |
| a relay's trial runs in the pilot | 4 steps on each of four jobs, or 3 where the loop is narrowed. A loop that needs CPython now has no trial, and is regrouped or guessed |
| what a void round has shown is kept when the loop is planned again as a relay | 1 step |
| a list that follows a regrouping has the limit of any list. It had a sixteenth, since its calls count as unfolded there | 1 or 2 steps where it is short, as a hot key's calls often are |
| a dict that is assigned from a held list has a route from the start | its void round |
| one that is assigned from a held or swept dict is regrouped by key at once, and not first by position | 2 steps |
| **forecasts leave out a link's runs from before another part of the carry was set,** and for an int take the latest runs if no rule fits all | `quick_in_and_out` on 800 pieces, 10 rounds to 3. It had 12 on 498 machines. A test of that kind on 150 pieces: 53 and 82 steps to 12 and 8 by the first half alone, and to 7 and 8 by both |

I first let floats fall back on their latest runs too. A smoothed average then seemed to add, and ended in one lane.

The first change gains most where a dict is a few times the limit. On this small table that is true of more dicts than on a billion records, where only those behind rare filters are. **So expect less of it on many machines, where nothing here has been run.**

**Void rounds: neither a memory of programs nor sketches.** With the pilot, the void rounds that were left had a rare filter, were narrowed to one account, or read a scratch table. A column's sketch knows none of those. A node's memory would only spare the sample, which is no step.
Most were logs a little over the limit, so finishing the round removed them.

## The planner

`plan_pass` (`plan/planner.h`) is a pure function from a plan and a `Situation` to each log's route, limits and siblings, or to a relay. It is asked afresh after each `Misfit`, where `Outlets` used to patch its earlier choices.
`choose_replacement` picks heavy hitters or unfolding, and a stage returns that as a value. Of the 437 recorded plans one moved, by a step.

Still apart: `plan_loop` tries its rewrites in a fixed order, `LazyPass` chooses recipes, and local and hot keys have their own tests of size. Most of the planner's rules still scale `hold_above`, and are not prices. A `PassFailed` is still thrown inside a pass.

## What could be deleted

I built the differential runner with coverage, and ran 426 wide, 40 heavy and 95 team jobs, each at three limits. Those that need a package or a second table could not run there.
They ran 76% of the splitter's 78,000 executable lines. **No line was run by the fixed mix alone.** The rest is Python's rarer features, packages, guards, results and saves, or is for sizes that the runner lacks: heavy hitters, shared keys, a hot group's closing.

Then mechanisms with few users were switched off on the cluster above, on up to five jobs each. Times at that load are good to about a third, so I judged by steps and rows.

| mechanism | jobs that use it | without it | |
|---|--:|---|---|
| **solo loops**, which ran a search of a held graph natively in the driver | 3 | the same steps, rows and time; also on four jobs that find rings or ranks | **should go,** about 650 lines. Dijkstra's search of 100,000 nodes [is 1.9 times quicker](graph-work.md) with them |
| leaders | 4 | 1 step to 6 on one job, and the fixed mix's 31 ms to [78](leaders.md) | kept. I had meant to delete its 650 lines |
| local keys | 5 | 4 to 20 times the rows, and about twice the time | kept |
| set formulas; families | 5; 12 | 3 steps to 170; 8 to 52 | kept |
| group lists; selection | 14; 12 | 1 step to 11; 10 to 14 | kept |
| counted members; lazy lookups | 17; 13 | 1 step to 6; 3 to 16 | kept |
| commuting loops; dense sets | 2; 1 | 22 steps to 27; 34 to 43 | kept, as they also spare the driver a set's order |
| streamed lists, early groups, lengths for values, fields once a row | 1 to 14 | no change that I could see | kept. Each is under 100 lines, and three are for hot keys or hubs, which this table has too small |

`duplicates` finds no two places that share logic, only shapes. **So 6,000 lines cannot go without losing coverage or a measured gain,** short of the product decisions that the issue rules out: typed parameters, imitating NumPy, and imitating newer Pythons.
The splitter has 123,200 lines. This work added about 250 of them.

**Not landed.** The branch `planner` has one more commit. It deletes solo loops, and ends the last upward includes: `held_collection` moves to `pass`, and `demands` back to `frontend`.
It needs files that another change held until the end. **It has not been built whole, or tested.**

## The last upward includes

The last 16 were ended apart from that branch, and solo loops stayed. No answer and no recorded plan changed.

| includes | what they were | what ended them |
|--:|---|---|
| 9 | the front end's hooks and stand-ins called `collections/demands` | that folder is `frontend/demands`. It needed one thing from `collections`, a lazy list's sort, which is now a method of `LazyEntries` |
| 3 | a pass makes and reads held collections | `HeldCollection` and what reads its rows are in `pass`, with the driver's memory and the test for mutable keys |
| 3 | a pass read three facts about the client from the guards | they are in `frontend/client.h` |
| 1 | a pass splits a hot key, which runs passes and makes stand-ins | the pass's owner gives it that function, in `Holding` |

Only the last was a true cycle. Moving `hot` into `pass` would have taken most of `held` with it. The libraries now link in one direction too, and `./dev lint` has no list of exceptions.

**There was almost no dead code.** A Clang plug-in listed each function, field and constant of `src` that `src` never reads. Most were false leads: calls from templates, fields that own something, and layouts that native code reads.
Twelve small functions, a field and a constant went, about 50 lines. A dozen more functions serve only tests, and stayed. A search for names that occur once was less sure, as it misses a structured binding.
The log's message for a proposal can hold several commands, but its client sends one. It stayed, as it is a format.

## What is next, by the steps that it would save

1. **A split hot key** takes 7 steps: scan, its own scan, a shuffle and a stage, a shuffle and a round for its calls, and the other seams' repair. Calls to sinks that need no order could be folded in the stage.
2. **The driver makes one call at a time.** A call that carried several would let a repair run beside a hot key, twelve groups be gathered at once, and sibling dicts be looked up in one page. The checkpoints' record of calls assumes one at a time.
3. **A sorted list that is measured, sliced and summed** takes 16 to 18: a sweep for its length, another for an end, then the sort, and two rounds for each float sum. Three batches have such a job.
4. A top-k whose scores may be NaN or None gathers all of a held dict by position first.
5. Local keys still take a scan and a shuffle of their own.
6. Running variances (`category_outliers`, `fit_standard_scaler`) are relayed, so their steps grow with the table. No exact split is known.
