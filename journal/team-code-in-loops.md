# Classes, caches, loggers and library values in a loop

## The problem

An independent tester (a model) wrote 106 jobs as a team would, with shared modules. A `Window` with `__len__` ran 15 times slower than one without, and a rule that counted its hits, a cached
helper, a `Flag` or a disabled `log.debug` made the loop sequential. To see how wide that was, I wrote 63 small jobs in such styles before changing anything. 17 were parallel and native.

## What was wrong

Not one missing feature for each spelling, but four causes.

1. **A class always took its special methods to the pieces.** `len(w)` was inlined already, yet the class still had `__len__`, and native code declines any class with a special method.
   The inference also ran *every* special method of an object for *any* step that touched it, so `total + m` was refused for turning an object into text.
2. **An object was split into variables only if the loop gave it no new attribute, and met each method once.** `hits = 0` in a class and `self.hits += 1` made it one tangled value. So did `Both.__call__`
   calling `Rule.__call__` on its part, which counted as recursion.
3. **One container under two names was two variables,** and so refused. Rules that share a counter do just that.
4. **A cache's safety was tested for each record,** by stops that let only a lone int or texts through, and its purity was never granted to a job of two modules.

## What was built

| mechanism | replaces | serves |
|---|---|---|
| `with_method`: the one way to a special method, for each class that the inference finds | four copies of that search | operators, truth, calls, text, `with`, `del`, `abs`, `float`, library functions that go through an object |
| `asking.h`: a class keeps its special methods only if some step might still call one | always keeping them | all of the above becomes native |
| the inference narrows a register after `type(x) is C` | | a register that holds an object or a number |
| models of inherited library methods | refusing the class | `Flag`, `total_ordering` |
| `births.h` | making the object whole | counters with a class default, attributes that appear later |
| one variable for a container's steady names | the same rule for whole loops only | shared counters |
| `containers.h`: a plain copy, with a list of allowed uses | refusing | `array`, `bytearray`, mapping proxies, subclasses of `dict` |
| a handler lowered at its `raise` | the Python engine, or refusing | the job's exceptions with fields |
| a stop for a first use | reading the whole table in order | cached loaders, `cached_property`, `logging`'s set-up |
| the inference and the ledger check a cache's keys | stops for each record | caches by several numbers |
| `twins.h` | the Python engine | `Timestamp` bounds, series as maps, arrays of thresholds |

## Options that lost

- **Stubs for the methods, and asking the inference which it calls.** Simpler, but the inference had never needed to be complete here: with the methods present, a call that it missed still ran. `bisect` does not
  tell it of the needle, for one. A list of the steps that are known *not* to ask is safe when it is incomplete, so that is what `asking.cpp` has.
- **Stopping at an attribute's first assignment.** Exact, but each rule would cost a pass. A dict of the attributes that were assigned folds like any other, and keeps their order.
- **Remembering the results of pure package calls.** It leaves the loop in the Python engine. Twins make it native, and the values that teams use so are few in kind.
- **Range checks on an array's new item.** They read the sum, so it would not fold. Addends are checked for their sign instead, and the totals when they are copied back.

## Wrong guesses

- I took the class flow (Steensgaard's sets) to be good enough for operators. It joins numbers with the objects that share a tuple with them, which would put a type test before every `+`. Special methods go by the inference alone.
- An independent tester (a model) found three wrong answers in the first version, in 110 cases. A call that raises leaves no entry in a cache, so its key went unchecked. `max(a, b, key=len)` returns the table itself.
  And making every combination of a `Flag` ahead of time lets `F(3.0)` succeed where CPython raises. Each now has a case in `tests/differential/team_code.txt`.
- Its next round found a dict subclass's `__missing__` skipped where the dict had passed through a register, and a refill under an outer loop's iterator. Inlining `+` also laid bare an older bug,
  [wrong-1503](bugs/wrong-1503-entries-that-start-from-one-object.md).
- **Inlining by the inference's answer need not end.** After an unknown step every value may be any object, so each `+` inside an inlined `__add__` got a branch for each class too. The second seed of
  `random_protocols.py` never finished planning. A receiver that may be anything now gets no inlined operator, and a loop gets at most 48. Holding operators back until the calls were resolved was tried, and is not needed beside those.
  Such a loop still plans slowly: the worst of 45 seeds took 80 attempts and 2 s on a busy machine, since each stop lowers it anew.

## Measured

Of those 63 jobs, 36 were parallel and native after the special methods, births, shared names, loggers and caches; 42 after flags and first uses; and 52 after copies, choices and handlers.
Of 49 harder jobs that I wrote next, 16 were so at first sight, and 27 after those last three. All of these were then tuned to, so they are no estimate for unseen code.

Of the tester's jobs, these went from the Python engine or the driver to parallel native code, with CPython's answer on 300,000 records: `velocity_account`, `subnet_cached`, `with_logging`, `pd_timestamp_cut`, `watch_values`,
`fx_series`, `limit_loc`, `pd_isna`, `np_digitize` and `sweep_linspace`. The machine was too busy for their times to mean much.

## Not done, and what comes next

- **Rings.** Union-find is `partly`, with its ordered part native. On a million edges, int keys took 0.12 s of processor time (CPython 0.22 s). Keys such as `("a", account)` took 2.2 s (CPython 1.2 s), which breaks the
  bound of 1.5 times CPython. The profile is flat: about half of the driver's time seems to go into handing the state on (to values, encoded, sealed, and to Python; 52 MB of results in 11 rounds), and the rest into hashing tuples.
  Keep the consumer's state in the engine until the end, and give each tuple key a number in the pieces. A recursive `find` runs in the Python engine.
- **One `Effects`.** `Survey`, `AtRefusal` and the plain `Taint` remain. Everything here asks the sound `Survey`. Once refused steps have become stops the modes agree, so only the callers that come before `normalize` need a
  decision when the default is turned round. Each attempt of the lowering builds two or more surveys, which could be one.
- **Still in the driver:** `__getattr__`, descriptors, `cached_property` or `itertools.count` on an object that the loop makes, `lru_cache` on a method, `@contextmanager`, `singledispatch`, `SimpleNamespace(...)` and `vars()` in a loop, `ChainMap`,
  a subclass of `dict` or an `array` for each key, keys with their own `__hash__`, a loop over a `frozenset`, and `0 | flag`.
- **Parallel, but in the Python engine:** a special method that a sort or a key function calls, `np.log10`, and `np.mean` of a list. `pd.Timestamp(t.ts).floor(...)` as a key timed out.
