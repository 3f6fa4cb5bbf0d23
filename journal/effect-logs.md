# Sinks and handlers: what a pass sends back

## The problem

An accumulator reads its own state in ways that do not matter to the answer: `d.get(k, 0)`,
`if k not in d`, `except KeyError`, `if best is None`. The merge must still reproduce everything
those reads decide: which key object is stored, in what order, from what start value, and which
exception is raised. Merging faults in similar systems are nearly all silent, so each special case
in a merge is a likely wrong answer.

## Options

All three were reasoned about; only the last was built.

1. **Run the unchanged body on piece-local containers, then merge the containers.** Engines need
   nothing but Python semantics. But the start value is counted once a piece unless the analysis
   removes it, sets need a second implementation that remembers insertion order, float sums need a
   rewritten body anyway, and a partial result is a tree of boxed values, which is slow to merge and
   cannot be partitioned by key later.
2. **A fixed set of effects on places** (`add`, `ensure`, `min` on a path), with a policy for a
   missing entry. Partial results are flat. But every way of writing "missing" needs a policy, and
   min and max with a payload need a language for projecting the old key out of the old state.
3. **Log calls; replay the analyst's own code.** The state-dependent slice of the body becomes a
   *handler*. A piece logs the handler's arguments, and a *fold* only drops or fuses calls. The
   driver runs the handler on the real objects.

## Why the third

The merge has no knowledge of dicts, defaults or sentinels: CPython runs the analyst's code. The
analysis has one thing to prove, that the dropped calls do not matter, and where it cannot, keeping
every call is right by construction. A partial result is a table by column.

Its price is an interpreted call in the driver for each group that survives.

## Nothing is undone

Two places seemed to need rollback, and neither has it.

- An engine that meets an exception, an overflow or a `break` at record p has half-applied that
  record. It reports p, and the piece runner starts it again and stops short of p. That at most
  doubles the work on the stretch, and no generated code keeps an undo log.
- A handler can raise half-way through a replay (`bins[i] += 1` past the end). An undo journal
  cannot restore a set's layout. The driver instead runs the job again from the top with that loop
  sequential, which is right because a job is deterministic and reads one snapshot.

## Top-k drops less than it could

Dropping every displaced entry is wrong when two of them would have met in the real heap and raised
(`(1, None)` against `(1, 5)`), or when equal entries can be told apart (`1` and `1.0`, `0.0` and
`-0.0`). Keeping them all costs about k ln(n/k) entries on random data, but n on sorted data, such
as the newest k by time. So displaced entries are dropped only while all keys have one plain shape.

That test was at first made by each piece alone, which was wrong: a piece of plain keys dropped `(6, 2)`,
which in the real run met an earlier piece's `(6, None)` and raised. One random job in about 15,000 showed
it. The driver now looks at every key that was kept and at the tuples that the state starts with, and runs
the pass again keeping displaced entries if they are not all of one plain shape.

## A NaN has an identity

The first design only refused NaN *keys*. The random jobs (3 seeds in 3,000) showed three more ways for a
NaN's identity to matter: `d[t.x]` twice in one record finds its own entry, the same record's NaN is found
again in a second loop, and a replayed call had a new NaN for each operand. Now each read of a field gives
one object, a driver keeps one NaN for each record and column, and a pass that logs a NaN, is handed a
container with one, or ends with one in its carry (missed at first; one job in a million) runs sequentially. That last rule costs parallelism on tables with NaNs; numbering NaNs
in their payload would win it back, and has not been tried.
