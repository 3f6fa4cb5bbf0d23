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

## In detail, as of 0.6

### Lowering

| source | IR |
|---|---|
| a function, class or module that the loop does not rebind | resolved; the job's own are inlined, but for one that returns a call of itself |
| other live data | a variable, so new parameters give the same program |
| a local that is written before it is read, and dead afterwards | a register |
| an object that is used only through its attributes | a variable for each attribute |
| an object or function from before the loop that it puts in a list, uses as a key or keeps as a state | a number, if the loop changes it or the plan is otherwise not parallel. Its attributes stay variables, and each use is a choice among at most 48 objects (`numbering.cpp`) |
| `random`, `randrange`, `randint`, `uniform`, `choice` or `getrandbits` of a seeded generator | the generator's own steps, on a list of its state (`models/draws.py`). They run in order |
| a method of an object in a container | inlined for each class that can reach it (`receivers.h`) |
| a method that is a generator in some of those classes | the loop over it, once for each class |
| `setattr`, and `getattr` beside it, on a dataclass | a branch for each field |
| an attribute that is the same in every instance, and never assigned | a variable |
| a small list or dict of functions, objects or column names | unrolled; other data is left to [specialising](../docs/internals/specialising.md) |
| `map`, `filter`, most of `itertools`, and `zip` with a generator or `*rows` | their models, inlined, if the iterator is used on the spot |
| an operator, a truth test, a call, `len`, `in`, a subscript, `for`, `with`, `str`, `abs` or `float` on the job's own object | its [special method](../docs/internals/frontend.md), inlined |
| a container with several names, such as a counter that rules share | one variable |
| an attribute that the loop assigns first, or that a class or a function holds | a variable (`births.h`) |
| an `array`, a `bytearray`, a mapping proxy or a subclass of `dict` from before the loop | a plain copy, which is copied back (`containers.h`) |
| a class or a method that a dict or `getattr` picks | a branch for each |
| `raise` of the job's exception, inside its `try` | the handler, with the exception's fields in registers |
| a logger's call | nothing, below its level; otherwise an output, as `print` is |
| a call with `*items` | one call for each length that could fit, up to 6 more than the callee names; another length stops |
| a call with `**mapping` | named arguments: a record's columns, the keys that the dict was made with, or else the callee's parameters. Other keys stop |
| a record that is used as a dict: `dict(t)`, `{**t}`, `t.items()`, `t[name]`, `t.get(name)`, its text | reads of its columns, or a dict of them that specialising keeps in registers (`whole_records.h`) |
| `eval` of a known text; a lambda that `eval` made | inlined, with its names looked up in the given dicts or record (`texts.h`) |
| `next` of an `itertools.count` that counts in ones | an int variable |
| a function, bound method, `partial` or getter, used as a value | one numbered function for each object, so that it equals only itself |
| a bare `object()`, used as a sentinel | a numbered constant, of at most 256 |
| an enum's member that is read through another, as in `self.WEB` | a constant |
| an enum member's other attributes; `Colour(value)`, `Colour[name]` | lookups in constant dicts |
| `time.gmtime` and `timetuple`, if only their fields or `strftime` are used | a datetime |
| `with suppress(...)` | a `try` |
| `print`, a `StringIO`'s `write`, and `writerow` of a csv writer on one | an append to a list, whose writes the driver makes after the pass (`outputs.h`) |
| a statement that cannot be lowered | `kStop`, with the reason |

An attempt assumes the best, such as that a helper's name is not rebound. If it finds otherwise it notes that
and starts again, at most 24 times. At most 5,000 statements are lowered for one loop, and one with a chain of
over about 180 tests runs in the driver. Code that is moved in time, such as a generator that `update` or `groupby` reads ahead, is checked against what the code
around it reads and changes (`lower/lower_timing.cpp`).

| fact for the analysis | how it is known |
|---|---|
| `used_after` | liveness in the loop's function; true if another holder or an unlowered statement could look, or a closure, which the variable's cell shows. A comprehension's state is dead if nothing after it names it |
| `elements_escape` | reference counts, at loop entry |
| `shares_with` | the addresses of the mutable objects that each variable reaches |
| `layout_seen` | whether later uses only measure, search or sort, and a set's members can all be compared. One walk proves this, `leaders` and `values_measured`, through the job's helpers and out to their callers (`uses/proof.h`) |
| `keys_seen` | whether a `defaultdict` is used for more than getting and setting items (`uses/flow.h`) |
| `leaders` | later code takes only the greatest values of a dict |
| `best_only` | the models of `nlargest`, and of an end of a [sorted list](../docs/internals/sorted-lists.md) |
