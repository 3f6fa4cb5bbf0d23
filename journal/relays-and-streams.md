# Relays and streams, for state that needs the records in order

**Problem.** No job should take over 1.5 times CPython's processor time. `fit_standard_scaler`, a running variance at a dozen keys, took 2,166 ns a record and a fifth of the
mixes' time ([flat state](flat-state.md)). Its rows were regrouped and sorted, and each key's state was then guessed at for up to eight rounds. The idea was one ordered stream for all such state.

**Outcome.** There are two ways, chosen by the size of the state. Small state travels to the records, in a *relay*. Large state stays in the driver, and the records come to it in a *stream*.
[The manual](../docs/internals/in-order.md) has both.

## Why not a stream for everything

This was reasoned, and not measured on separate machines. There a sent byte costs 7 ns of a core at each end, so one float for each record costs 112 ns, and half of that is the consumer's own. A whole step of a running
variance costs under 10. A consumer for each key would share that among a dozen nodes, but the busiest key has a third to a half of the rows, so the path stays as long as a relay's and the cluster does several times the work.
So no consumer for each key was built, and the lone lane was kept: a relay is that lane, begun at the first record with nothing guessed.

## Telling when to relay

A relay is serial, so a wrong choice turns an interactive job into one of many seconds. The last amount of each country also has a few keys, but it forgets, and regrouping runs it in parallel.

| option | |
|---|---|
| a static rule on the update's form | only reasoned about. It sees variables, and not the attributes of objects in a dict |
| guess first, and relay when repairs fail | kept for carried state, which now goes to the lone lane after one repair if its runs follow no rule. It reads the table three times |
| **a trial on the first 16,000 records**, run from two starts and judged by the forecasts' own rules | four rounds of one piece. It knows nothing of spellings |

**Wrong guesses.** The trial first ran only the table's first piece. That may be empty, or cut otherwise in the next round, and two equal ends then looked like forgetting. It now runs on through pieces until it has its records.
The first rule for giving up lanes with growing state asked whether the broken seams halve. They do, since lanes grow eightfold with their window, while each hands on ever more. It now asks whether most records are in doubt while a large container would be handed on.

## The stream

Pages are ordinary rounds whose pieces end early, so the store needed no change, and a lost page is retried as any result is. Fetching runs from where they were written was only reasoned about: it keeps all rows in the cluster, and a lost node starts the job again.

Picks were slow for two reasons besides their tables. An instance of the job's own subclass of dict was watched like a table of functions, so each pick outdated all the others, eight times over.
And every plain page carried the table's key, which is 24 of 32 bytes for a loop over one column. Large pages now fetch it only if it is used.

## One odd operation

An operation that does not compile now gives up only its own path. A recursive call on scalars goes to the Python engine by itself, with no give-up.
A give-up still reruns its stretch and copies the carry: native code has half applied the record, and the tally loop has already added later rows. The rerun only doubles native time. The copy was unbounded, and now counts
toward how long the Python engine keeps the loop.

## Figures

The cluster's processor time in ns a record, for three runs of each build, one build after another: one node of two workers on four threads of an AMD EPYC VM with a load of 80 to 150 on 32. The same job varies by up to a factor of two
there, so only larger ratios count. The jobs are in `bench/workload/ordered_jobs.py`, on 2 million records, and `fit_standard_scaler` ran on one million.
*Before* is eef81bd3, which also lacks the day's work on the machine. *Switched off* is the new build without `relayed_state`, and for the jobs of that file also without `streamed_logs`.

| job | before | switched off | now | way |
|---|--:|--:|--:|---|
| `fit_standard_scaler` | 2,376-2,664 | 773-866 | 120-133 | relay |
| `variances_by_channel` | 1,790-1,982 | 1,821-1,989 | 76-111 | relay |
| `variance_by_channel` | 192-403 | 412-428 | 36-46 | relay |
| `variance` | 30-41 | 32-47 | 21-40 | relay |
| `smoothed_by_country` | 192-278 | 226-259 | 122-149 | regrouped as before, after the trial's four rounds. The difference is noise |
| `transfers` | 54-56 | | 25-29 | the lone lane, a round sooner |
| `linked_accounts` | 32-42 | 49-56 | 25-32 | a relay that is given up, then a stream. With the stream alone it took 43-64 |
| `subclass_for_few` | 470-560 | | 32-78 | picks that are no longer outdated |
| `subclass_for_all` | 287-354 | | 265-327 | pages without keys |
| `rare_recursion` | 98-105 | | 5-10 | compiled |

So **the stream showed no gain by itself on one node**. Its worth is that no node holds all the rows. By hand, `fit_standard_scaler` takes 19. An earlier profile of its relay was mostly hashing, comparing and making its tuple keys.

**The floor is missed.** `bench/per_core.py`, with one timed run of each job:

| jobs | over 1.5 times CPython before | now | the worst now |
|---|--:|--:|---|
| the wide set's 246 for tuning | 6 | 2 | `reissue_candidates` 3.1; `reach_by_hops` 2.4, which is quick without `recipes`. Three of the six fell under the line with no change here |
| 24 ordered or odd ones | 6 | 4 | `reservoir` 4.5, and three others that CPython runs whole in the driver, 1.6 to 2.1 |
| eight seeds of several generators, on 200,000 records | 20 of 38 | 27 of 61 | 9.7. The two sets differ, and their causes were not looked into |

A loop in the driver pays for an object for each record and field, which a list in memory has already. That is about as much as a light loop's own work.

## Not built

- Making the next page while the driver uses this one. It needs a flag on a round's request, and `jobs/read_ahead.h` to keep the early result.
- A stream for a stage with a carry, or for boxed values. Those rows are gathered, and then read by pages.
- A class that defines operators still uncompiles its loop.
