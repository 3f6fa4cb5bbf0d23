# Objects that a loop passes around

## The problem

Two jobs of a team's batch timed out, and made 60% of its everyday work. Both build `fired = [rule for rule in self.rules if rule.fires(p)]`. An object from before the loop had two forms: a variable for each attribute,
while it is used only through them, or else a copy. A copy has another identity, so `rule in fired` was refused, and a rule with state that sat in two lists was tangled.
I wrote 46 other spellings of rule engines, state objects and callbacks before changing anything. 18 were parallel and native.

## The design

Such an object gets a number, which is the only member of an enum of its own (`program/numbered.h`). Enums already go by identity in both engines, in keys and in rows, so no later stage changed but for three folds of
the specialiser. The driver has the object itself in its class's place, so replays use the real thing. Each use is a choice among the objects that the inference finds, by the code that already chose among classes.
`asking.h` lists the steps that cannot tell a number from its object; any other takes the number back. With that all 46 were parallel and native.

| option | why not |
|---|---|
| lists of rules with a flag for each, in the lowering | serves `fired`, but not keys, states or alerts that hold their rule. The specialiser makes those flags from numbers anyway |
| one enum for all the objects | the inference knows classes and not members, so every use would choose among all |
| always numbering | `histograms[hour].add(x)` would become 24 branches, and trees would not be read as trees. So it is a second try, kept only if its plan is better. It comes first where the loop changes an object that it passes |
| numbers in held collections | a later loop, and the result's pickler, would have to know them. A collection that holds one comes to the driver |

## Measured

Processor time of the whole cluster, in ns a record. "Before" is from 7.5 million records on three nodes, and "after" from 13 million on one, with optimised code. The machine was busy both times, so only the large factors mean anything.

| job | before | after | by |
|---|--:|--:|---|
| `backtest_rules` | over 1,140 | 21 | numbers |
| `alert_load_by_day` | over 2,600 | 63 | numbers |
| `channel_health`, `cross_border_corridors` | 275, 181 | 16, 22 | `dict.fromkeys` of a table of measures is a display, and any other is native. One missing built-in had sent every record to the Python engine |
| `memo_keyword_hits` | 129 | 23 | [a fixed set's order](#sets-and-draws) |
| `audit_sample` | over 1,200 | 44 | [draws](#sets-and-draws) |
| `device_rings` | | 22 | nothing: its union-find is serial, and at this size small enough for the driver |

**Planning was then the larger half.** `alert_load_by_day` first took 110 ns, since the driver spent 0.7 s on proving that the copies had no good plan. Trying numbers first brought that to 0.11 s, together with the next change.
Half of a lowering went into asking, for each read of an object, whether its class is plain, which found the library's name of each base many times. With one answer for a class, and `PyType_IsSubtype`, whole runs on
200 records went from 76 and 113 ms to 18 and 27. Much of what is left is the prover, which runs again for new thresholds.

## Sets and draws

`wanted & set(words)` shows the order of a set that only the driver has. CPython goes through the shorter side and adds to a new set, so the rewrite does that, with a list in the fixed set's order (`set_orders.cpp`).
Sending each set's table instead would serve `|` and `set(fixed)` too, but both engines and every copy of a value would have had to keep it.

A seeded generator is a list of 625 ints for the pass, and the Mersenne Twister is 15 lines of Python that are lowered like any helper. Its checks of arguments raise instead of stopping: a stop that depends on tangled
state makes the whole loop sequential, which is what the first version did to two reservoirs of three. Three tests had used `rng.random()` as the statement that pieces cannot run, and only the whole suite showed it.

**Two recorded plans went from `parallel` to `partly` with this,** those of `sample_for_labelling` and `labelling_sample`. That was no loss. On the recorded table they have 21 and 97 candidates, too few to fill a reservoir, so no record reached the draw that used to stop.
On a large table they were [partly parallel before](picking-records.md#figures). A subclass of `Random` still goes that old way. On 20 million records, three runs each, the waits in s were:

| candidates | picked, with draws in CPython | native draws |
|---|--:|--:|
| about 5% | 1.0 to 1.8 | 0.27 to 1.1 |
| about 0.05% | 0.12 to 0.20 | 0.25 to 0.31 |

## How wide it is

I wrote each set before running it. The second column is after tuning to them, so it is no estimate for unseen code.

| jobs | parallel and native at first | now |
|---|--:|--:|
| 46 with rules, states and callbacks | 18 | 46 |
| 100 expressions of the standard library, as keys | 95 | 96 |
| 36 small frameworks: aggregators, detectors, query builders, ledgers | 16, with numbers | 25 |

So single expressions are well covered, and composition is not. Loops over record numbers, and lists that a recursion parts, were parallel already in the five spellings that I tried.

## Not done, most likely first

- **A lambda or `attrgetter` that an entry's constructor stores,** as in `defaultdict(lambda: Total(lambda p: p.usd))`. The state is then tangled, since a function that a piece made cannot reach the driver. A named function works.
  The driver could make a real function at each arrival, but one that is stored twice would become two, and its cells need their frame.
- `cached_property`, `itertools.count`, `bytearray` and `SimpleNamespace` in objects that the loop makes; `lru_cache` on a method; `@contextmanager`; `__getattr__`; a bound method as a state; keys with their own `__hash__`.
- A class as a value or key. Numbers would do, but the driver tells a numbered object from a class by its not being one.
- `set(fixed)` or `fixed | own`, gone through in order.
- `pd.Timestamp(t.ts).floor(...)` as a key, and `np.mean` or `np.std` of a short list. I did not get to them.
- **One `Effects`.** Not built. `Survey` is 100 lines over the one inference, so merging them deletes little. `source/effects.cpp` and `uses/purity.cpp` answer from the syntax, before there is a loop to infer, and could share a walker.
  The lowering now builds one survey for an attempt in place of four. This work added about 950 lines to the splitter, and removed few.
