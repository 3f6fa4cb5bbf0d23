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

## Measured

Of those 63 jobs, 36 were parallel and native after the special methods, births, shared names, loggers and caches; 42 after flags and first uses; and 52 after copies, choices and handlers.
