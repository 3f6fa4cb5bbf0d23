# Cliffs

A few jobs in each batch ran sequentially, or called CPython for each record, and were 15 to 150 times slower than the rest. They decide a mix's p99.

## One table of operations

An instruction's name is now a `Name`, which carries an id and the traits from `program/operations.cpp`. Comparisons of names as strings fell from 1,026 in 123
files to 186 in 51, by a search for `==`, `!=` and lists beside a quoted name. Most of the rest are not operations: Python's special methods, system modules, and LLVM's helpers.

We did not put each operation's code in the table. The two inferences and the emitter need different things of a container's method, so they switch on the id.

## First sight

Each lot of jobs was written by a model, before it was run. A job is **good** if every pass is parallel and native, calls no CPython, and takes under 120 ns of processor time
for each record. Runs were on a million payments, one node and four cores of a busy machine.

A **cliff** is a job with a pass that is not both parallel and native. The other jobs that are not good call CPython, or have large state.

| lot | jobs | good at first sight | cliffs at first sight | wrong |
|---|---|---|---|---|
| chosen to be awkward | 152 | 57 | 58 | 0 |
| analysts' idioms, from sampling to text | 140 | 62 | 35 | 0 |
| work on large results | 104 | 25 | 18 | 1 |
| work on a group's records, and graphs | 82 | 39 | 12 | 0 |
| one library call for each record | 116 | 29 | 12 | 0 |
| aimed at the short cuts | 38 | 12 | 3 | 0 |

The lots sought spellings that had not been tried, so they are harder than a batch of the wide set, and the shares do not show a trend. Each answer was compared with CPython's.
After the changes below, and with four more jobs, 85 of 636 are cliffs, where 138 of 632 were. Many of those left are quick, since pieces still run their filters.

## What each change gains

Nanoseconds for each record, before and after, measured as above. Names in the last column can be switched off.

| kind of job | before | after | change |
|---|---|---|---|
| `d \|= {k: v}`; `c.update(a=1)`; weight of evidence | 2,833; 1,699; 1,854 | 13; under 120; 54 | `merges_one_by_one` |
| a vector in a list: summed, for each key, by gradient descent | 862; 619; 859 | 31; 26; 140 | `counted_state` |
| shops that share customers, with `visited & top` | 644, sequential | 135 | `ordered_intersections` |
| a seeded reservoir sample | 61 | 31, partly | `counted_draws` |
| `localcontext`; a `Context`'s methods | 2,216; 1,732 | 465; 203 | lowering |
| spare change, by Decimal rounding | 840 | 75 | inline code |
| a named tuple as state; `setattr` by name | 757; 486 | 31; 17 | lowering |
| an update of one of two dicts, chosen by an `if` | 40 | 28 | `code_in_choices` |
| an experiment's arm, from an MD5 of the account | 700 | 93 | `once_for_each_key` |
| `t.ts.isoformat()[:7]` | 887 | 41 | `heads_of_times` |
| a long list of dicts, changed in a later loop | 6,609 | 2,466 | `held_when_not_deferred` |
| the greatest few of an ordered dataclass | 4,577 | 474 | a threshold on its first field |
| `groupdict()` for a key; `Decimal(x).quantize`; `as_tuple` | 1,997; 3,610; 1,165 | 343; 713; 180 | inference, and the machine |
| `hmac.new(...).hexdigest()` of the account | 2,368 | 252 | only the call goes to CPython |
| a class with `__add__`, as state | 7,369 | 934 | lowering |

A Mersenne twister cannot jump ahead cheaply, but its words depend only on their number. So the generator becomes a count, which is a running total like any other.
`randrange` draws again when a word is too large, so its count depends on itself, and stays in one place.

## Wrong answers

Two had one cause. Inference stops at a step that pieces cannot run, such as a walk over a set whose order is unknown, and so misses the changes after it. A later rewrite
then made the step runnable. The specialiser took a list for a constant, and a loop whose dict is never built lost its other total. Whoever asks what a loop changes
must now ask it of `as_runnable`, or treat such a step as changing everything.

The third was a flag that an outer assignment overwrote: a copy of a group that was needed whole was streamed, and a search through a slice of it found nothing.

Two of the new short cuts were wrong too, and older tests of unusual jobs found them: `groupby` read ahead of a change of context, and `subtract` took a held Counter for its keys.

## Left

- Sequential: `SimpleNamespace`, `Flag`, subclasses of `dict`, `complex`, `tee`, logging, and a generator that is stored.
- The Python engine: ints of over 64 bits as bit sets, a caught exception that is looked at, and classes with their own comparisons.
- Through the driver: `d[k] = d.get(k, set()) | {x}`, `reversed(txns)`, and sums of Decimal quotients that round.
- A loop that must stay sequential is no quicker than it was. We moved loops out of that case instead.
