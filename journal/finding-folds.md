# Finding folds: evaluate the code, do not match it

## The problem

One grouped sum has at least six common spellings, and a real loop body mixes several updates of one
entry: a count, a total, a maximum and a list, made by the first record and changed by the rest. Each
update needs its own fold, in a sink of its own, and the entry must still be created once, at the
right position, with the analyst's start values. The goal is that jobs nobody has seen run in
parallel, so a list of idioms would not do.

## Options

The first two were only reasoned about.

1. **Slice the analyst's code once for each leaf, and keep the slice as the handler.** It is exact for
   one call. But with `if k not in d: d[k] = [1, x] else: ...`, the first leaf's handler creates the
   entry with the first record in it, and the second leaf's then adds that record again.
2. **Replay each group's first call as written, and fold the rest.** It needs no algebra. But a piece
   does not know whether its first call is the group's first, so every fold and every merge would
   need a "without the first call" form.
3. **Evaluate the code symbolically, and write handlers from the terms.** Chosen. Paths are
   enumerated by running again with a script of decisions, which makes `continue`, early returns and
   inlined helpers free. The start value of an entry is *guessed* by undoing one update (0 for an
   int, -0.0 for a float, the default of a maximum) and then *checked* by evaluating the region from
   it. So the guessing code can be as ad hoc as it likes: a bad guess costs a fold, never an answer.

Option 1 survives as the *gate* (dedupe, new records, ties) and as the fallback, where the handler is
the region's own code.

## What the tests taught

The 11 benchmark jobs were exact, parallel and native on the first run that reached the planner. The
misses came from two sets of jobs written to probe it, by the model that wrote the analysis, so they
say nothing of first-sight coverage. Of the second set's 49 jobs, 26 were not fully parallel at first.

| miss | cause | change |
|---|---|---|
| push, then pop; append, sort, cut | A region ended as soon as no value was live, so each statement looked like a conflicting update. | If a variable has no fold, try again with its successive uses in one region. |
| `if len(w) > peak: peak = len(w)` | The two reads of carried state were different terms. Found by reading the code after a similar miss. | Reuse loads and pure operations on the pieces' own state until it changes. Not on the driver's, where that would tie separate updates together. |
| `d[band(x)] = d.get(band(x), 0) + 1` | Two inlined copies of a helper with branches gave two keys. | Match whole branches up to renaming. |
| a window used as a prefix | `deque(maxlen=5).append` is an accumulator, so a first round shipped every record. | Only folds that shrink make a prefix. |
| a flush at a change of key, by tuple assignment | One variable was given back to the driver before its neighbour had been moved. | Move all that can be moved, then give back. |
| `sessions.append(current)`, changed later | The object had two owners. | Append it when the next one begins. |

## Wrong answers

- **A guessed entry of the previous key was logged.** Three of 1,500 random programs. A piece started
  from a guess for key A, its first record had key B, and so the seam check rightly ignored the guess.
  But the change of key logged A's guessed entry, after the true one. A stretch now drops per-key
  state that is not its first key's.
- **An iterator over a carried list was handed to the driver** while the list went on changing. An
  iterator did not count as reaching its container. Found by a language test.
- **A gate could read a sum through a reference** (`firsts.append(tuple(entry))`) without claiming that
  slot. Found by going through the argument for each fold again; it is now a case in `traps.txt`.
- **Two cases of one gate had different tests** (`if len(seen) < n or t.flag:` around a dedupe). They
  shared a sink, so a call that was refused for lack of room hid a later one that needed none. Seed
  1042962 of the random programs. A gate's cases must now have one test.

The general generator does not write the rarer kinds (ties, sorted lists, caps, memos, a list's newest
item), so they got one of their own: 10,400 programs, 53% fully parallel, no wrong answer.

## Cost

Planning one of nine benchmark loops took 0.3 to 3.4 ms, on a machine with a load of 60 on 32 cores:
the most for keyed and carried state, since each move of a variable splits the loop again. A loop that
tries several rewrites and gives up took 22 ms. Sixty statements that each read the one before took
over 15 s, since terms were hashed without their strings and nothing bounded the paths of all regions
together. There is now a budget of terms for each attempt.

## Left out

State that is read at another key than the leading one is most of what stays partly parallel in the
random programs. It needs records regrouped by that key, not a cleverer fold. A ratio that is
recomputed from two sums on every record does have a fold, but no rule yet.

## A flag that was not one

An independent hunt found `n = n and t.merchant` wrong on three records, `a, b, a`, in 348de94's rule and after it. The fold keeps each operand's first call, because "an operand that has been met changes
nothing". That holds only if every value that can be stored and then replaced is the same one. For `and` those are the true values, so only bools qualify. For `or` they are the false ones: `0` for ints
and `""` for strs, but not both, which two branches can give. Each site's operand had one type, and nobody had looked at the slot's. The generators had missed it for a million programs.
Half of the 42 new cases failed before the fix. Such a slot is now updated in one place.
