# Catching a loop at the table, not at the `for`

## The problem

A pass must replace a loop that may be spread over several frames: a generator, inside `filter`, inside
`enumerate`, inside `sum`. When it stops at a record, CPython must be able to run that record and go on.

## Options

The first two were reasoned about and not built.

- **A hook at the outermost `for`, which takes the pipeline apart.** It has to lower each generator's code
  before and after its loop, and after a stop it has to rebuild half-run generators, which CPython cannot do.
- **No rewriting: find the loop from the bytecode.** A running frame's stack pointer is not stored, so the
  table cannot tell a `for` statement from C code that sits between them.
- **Let CPython start everything, and act when the table is asked for a record.** Every frame is then at a
  `for` head with its state in variables. Built-ins in C are swapped for Python models so that they have
  frames too. This is what was built. Preambles, epilogues, `break`, `return` and exceptions need no code at all.

## Guess, check, and start again

Some short cuts cannot be proved from the source: that `groupby` may read ahead, that a list may be recomputed
instead of built. Since a job is deterministic, each is checked at run time and banned for a second run.
Likewise, reference counts at loop entry take the place of an escape analysis.

On 2 million records and 3 local nodes, best of three runs (one run for the slowest), on a machine with a load
of about 45 on 32 cores:

| job | built in the driver | with the short cut |
|---|---|---|
| `xs = [...]`, then its `sum`, `len`, `max` and a count | 481 ms | 92 ms, in four passes |
| append a pair for each record, `sort`, `[:3]` | 9,317 ms | 45 ms |

In the same run `statistics.stdev` from exact sums took 63 ms, `groupby` by account 416 ms (its group is carried
as a list of records), and `statistics.median`, which still gathers, 1,092 ms.

## What went wrong

- **Assignments in helpers were never counted.** The search for a name skipped any scope that had it as a
  local, including the function being searched. A helper that assigned its parameter in a loop kept reading
  the argument. None of 120 written cases showed a wrong answer. It was noticed because one inlined badly, and
  the random programs hit it at the same time.
- **Leaving out `lru_cache` changed an answer.** With two arguments, `f(True, 0)` hits the entry of `f(1, 0)`.
  Stopping at bools did not help, since the driver's cache then lacked the ints that pieces had seen. Only
  strings, None and a lone int are now allowed.
- **A real iterator for each `groupby` group gave items that CPython would have dropped**, when the groups were
  kept in a list. The fault was in the analysis, which moved `iter()` of a carried list into a handler.
- **`import` from C++ goes through the running job's `__import__`.** The import check imported `sys`, and so
  called itself.
- **A thread started without any refusal** on 3.11.2, though the audit hook listened for it. `_thread` is now
  wrapped directly.
- **`sum` changed again in 3.14**, where ints among floats are compensated too. Against conda-forge's builds, on
  40,000 random mixed lists, the 3.12 rule matched 3.12 and 3.13 everywhere and missed 1,315 on 3.14. With a third
  rule all three match.

## Fixed cost

`riskiest` on an empty table, median of 200 runs on the same loaded machine:

| process | time | page faults |
|---|---|---|
| freshly forked | 6.6 ms | 755 |
| forked, after running another small job | 3.4 ms | 88 |
| running job after job | 1.7 ms | 14 |

In the last case a profile gave 38% to the analysis, 33% to parsing and compiling (two thirds of that CPython's
own) and 7% to the lowering. The aim was about 1 ms. A cache of compiled source was removed, since a driver runs
one job. All of `jobs.py` as the source, in place of the two functions, took 6.6 ms against 2.0.

## Misses in the first batch of unseen jobs

Two of its 32 small-state jobs ran sequentially, both because of the front end.

- `min(accumulate(...))` inside a `groupby` body. The model took its first item with `next()` and then looped,
  which uses a generator twice. Models that are inlined now have one loop.
- Histogram objects that all held one list of edges. Ignoring the sharing of a list that is only looked into
  made it partly parallel, no more: reading `self.edges` still made the histograms state that is read. An
  attribute that is the same in every instance is now read as a variable, and the job is parallel and native.
