# Relays and streams, for state that needs the records in order

**Problem.** No job should take over 1.5 times CPython's processor time. `fit_standard_scaler`, a running variance at a dozen keys, took 2,166 ns a record and a fifth of the
mixes' time ([flat state](flat-state.md)). Its rows were regrouped and sorted, and each key's state was then guessed at for up to eight rounds. The lead was one ordered stream for all such state.

**Outcome.** There are two ways, chosen by the size of the state. Small state travels to the records, in a *relay*. Large state stays in the driver, and the records come to it in a *stream*.
[The manual](../docs/in-order.md) has both.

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

## Not built

- Making the next page while the driver uses this one. It needs a flag on a round's request, and `jobs/read_ahead.h` to keep the early result.
- A stream for a stage with a carry, or for boxed values. Those rows are gathered, and then read by pages.
- A class that defines operators still uncompiles its loop.
