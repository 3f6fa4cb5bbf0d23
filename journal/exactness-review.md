# Looking for wrong answers that the generator cannot make

The random programs had stopped finding faults. They never set up aliases before a loop, never ask about
identity, and never change anything between two uses of a value. So the splitter's code was read for
assumptions, and about 580 small jobs and 350 single expressions were written against them (all
model-written) and run through `harness.check`, in both engines, at two piece sizes.

The expressions (strings, formats, big ints, Decimals, dates) found nothing but `islice`'s bounds. Narrowing,
sums, exits, empty tables and every type of leading key found nothing. Nearly all faults were about
**identity**, or about **something that a short cut had taken to be fixed**. Each has a case in
`tests/differential/language/exactness.txt`.

| job | what went wrong | fix |
|---|---|---|
| `if a is not b` on records; `id(t)` | a record is made anew at each read, and a freed one's address is reused | `is` compares records by key; `id` keeps the first object of each |
| `v is SENTINEL`, for a tuple or frozen dataclass | a pass returns copies | if `is` meets two equal copyable values after a pass, the job starts again with no passes |
| `out[k] = (config, x)`; `min(table[k] ...)` | the piece sent a copy of a constant list | the tuple is built in the driver; a score that holds a constant object gets no fold |
| `(row, row)`, `rows + rows`, `pairwise(rows)` | a logged value is a tree | both engines check each logged value, and stop at one that is not |
| `out.append(row.copy())`, then a change inside `row` | a term held the new object as it then was | no fold where a result shares the inside of a new object |
| `sorted(items, key=f)[:3]`, where `f` changes what `items` reads | keys were taken as the items came | given up unless the two are apart, as for `groupby` |
| a frozen dataclass with `eq=False` | treated as a value | treated as mutable |
| a stored constant `frozenset` | its copy had another order | it stays in the driver |
| `defaultdict(lambda: n)`, where the loop changes `n` | the factory ran at replay | sequential |
| dedupe, with `except: continue` before `seen.add` | only the first record of a key was kept, and it had left the gate open | code with a `try` is no gate |
| `sorted(pairs)[:3]`, where two losers tie and then cannot be compared | CPython raises; the pass had dropped them | a sort keeps only its best if the key's type always compares |
| a `while` loop past a `break`, or under a wrong guess | never ended | a piece stops at 65,536 turns, and the driver runs that record |
| a deferred list, then a change to the Decimal context, a class, an instance, a default or a dict of functions | recomputed with the new value | these are among its inputs |
| a deferred list whose mutable items come late | only the first items were checked | asked of the type inference |
| `groupby(it)`, `break`, `next(it)` | the model had read ahead | the model is given up when another loop follows it |
| a cached function that returns a list | each caller got its own | such a record stops |
| `vars(obj)`; attributes or lists on enum members; `print` inside `__str__` | an alias or an effect that was not seen | sequential |

## Options that were dropped

- **Sharing inside one value** was first fixed in the analysis, by noting an object that is two arguments
  of one instruction. That caught `(row, row)` and missed `rows + rows`, `pairwise`, `combinations` and
  `dict(a=row, b=row)`. The check at run time catches them all, so the static one was removed.
- **Constant objects** first lost every fold whose value held one. That turned a plain filter into
  `partly`, and a recorded plan caught it. The handler's writer already rebuilt such tuples, and only missed a bare variable.
- **The limit on turns** began at 2^20. The wrong-guess case then took 24 s over its four runs. It is added
  after classification, since a stop inside state-dependent code would change the plan (reasoned, not tried).
- **Interning records** would make `is` right with no hook, at the price of a key lookup for each record
  that is read in order (reasoned, not tried).

## Closing the listed differences

The review left nine differences in the docs. A listed wrong answer is still wrong, and the jobs are rare, so each got the
bluntest fix that is sound. All 120 jobs in `tests/unseen` kept their modes and engines.

- One scan of the source for names (`operator.is_`, `globals`, `__del__`, ...) turns off every pass and model. Hooking
  each feature would keep such jobs parallel, at a hook apiece (reasoned, not tried). Turning off passes is not enough
  for `operator.is_`, since a record is made anew at each read, so these jobs also intern their records.
- `id` is not in that scan, because `id(t)` of a record is already exact. Any other argument restarts the job.
- A cached function's result was checked against three mutable types, one level deep. It is now checked against a list of
  immutable types, at every level.
- The bound on powers first missed in native code, and `3 ** 10**13` past a `break` still hung. It went by the instruction's
  count of registers, but what native code hands to CPython comes with values instead. It now counts the values.

## Closing the last three

Three kinds were left, each because a list can always be got round. Of 14 new jobs written against them, 11 got a
wrong answer.

- **Names** gave way to wires on the interpreter's objects and audit events. The first use starts the job again as plain
  Python. The splitter reads the same attributes, so it sets a flag while it looks; a deferred list's copied function
  tripped a wire until it did. A list of harmless imports was dropped, since `statistics.sys` gets round it (reasoned).
- **A lazy model's type.** A class disguised as `map` would still fail `issubclass`, and patching `map`'s slots would
  slow every `map` (both reasoned). The job now holds a real `map` over a decoy. Hooks take the model out, and anything
  else that touches the decoy restarts the job. The new jobs also found that a group of `groupby` was a generator.
- **Work past a `break`.** Ending a round at its first exit is not enough: a piece under a wrong guess, or behind a
  gate, is stuck with no exit before it. A limit on a piece's wall time would fire on a paused node or an honest slow
  job (both reasoned). So a worker counts processor time since its last finished record, and any piece that is stuck or
  out of memory hands the loop to the driver.

The test of a doubling string then crashed its worker. Debian's mimalloc aborts in `operator new` where it should throw, so
no C++ allocation in a job had ever ended in `LimitExceeded`. `worker/heap.cpp` now has its own operators.

## A generator for aliasing

The last batch of jobs still found faults in shallow copies, so `random_aliases.py` makes, nests, copies,
stores and changes objects at random. Of its first 3,000 programs, 46 were wrong. With the first three
fixes below, 3 of 8,000 were. With the next two, and more ways to store and carry, 2 of 15,608 were.
With the last, none of 22,344 new ones were (6,919 of them parallel). The 120 unseen jobs kept their
modes and engines.

| job | what went wrong | fix |
|---|---|---|
| `a += (row,)` or `a = a + [row]`; a slice of a new tuple | the term froze `row`, so a later change or a second name was lost | what a result may share is sealed, and counts as stored once |
| `a.extend(row)`, `first = row[0]` in one region | two terms for one object of the piece | the same |
| `a += row`, then `row.append(x)` | the argument was frozen at the region's end, too late | the arguments of any change but `append` are sealed |
| a sum into an object that logged code reads through another variable | the sum was right only at the end | a region that may change a logged variable is logged |
| a slot that holds a set or an instance | a crash: the set's class was looked up | only instances have one |
| `d.setdefault(k, default)`, then `d[k][0] += x` | a gate put one object under many keys, and the sum took them for different ones | no gate on state that shares an object which changes |

The last kind came up twice in 15,608 programs, but in 10 of 132 written for it, so a clean run says little
about faults that need three statements to agree. The generator has no helper functions, `try`, `del` of
entries, early exits or second loop.

## Generators for the new state

`random_aliases.py` gained helpers, `try`, deletions, exits and a second loop. Of 2,500 jobs 8 were wrong, all for one
reason: a list that had to stay in the driver did, but a tuple around it was sent as a copy. After the fix, none of 8,000 were.

Three generators were written for views and held collections. `soak.py` shrinks a wrong job by deleting statements.

| generator | jobs | really held or a view | wrong |
|---|--:|--:|--:|
| `random_collections.py`, plain keys | 15,000 | 68% | 0 |
| the same, with colliding and awkward keys and shared lists | 19,500 | 72% | 1 |
| `random_sources.py`: the old generator's loops over a held collection | 13,500 | 54% | 1 |
| `random_views.py` | 10,500 | 25% | 0 |

The one from `random_sources.py` mattered most. An attribute that is the same in every instance is read from a variable, and
the instances in a held collection were not counted. So one `best = Row(0, 0)` in the driver stood for every row.

About 230 jobs written by reading the code found more faults than the generators did, though rarer ones:

| job | what went wrong |
|---|---|
| `v = d.items(); v is v` | each use made a new real view |
| an instance whose attribute is held, returned or deep-copied beside that collection | the stand-in and the real one were pickled as two objects |
| a Counter with an attribute; a subclass of `UserDict` | library code saw what the flow analysis had not followed |
| `defaultdict(lambda: z[0])`, looked into by a pass before `z` changes | the insertions were skipped as unseen |
| a set that had been emptied, or made by `a \| b`, and that a pass then adds to | its order depends on its table's history |
| `getcontext().flags` after a pass | pieces raise flags in contexts of their own |
| a JSON result with a held dict in an attribute | it came out as a list of its keys |
| a key with a lone surrogate | an internal error |

## Rebuilt classes, starred calls and live iterators

A later review listed eleven differences, and new lowerings (sentinels, counts, `*items`, enums, container classes) had had only their
own tests. About 420 jobs were written against both, by reading the code (all model-written). The generators make none of these
shapes. Each fault has a case in `exactness.txt` or `rebuilt_classes.txt`, and the 520 jobs in `tests/unseen` kept their modes and engines.

| job | what went wrong | fix |
|---|---|---|
| an enum with `__str__`, `__lt__` or `__bool__` | methods were found with `dir`, which an enum overrides, so the rebuilt class had none | `type.__dir__` |
| `__str__ = str.__str__`, `__lt__ = None`, `enum.property`, a member over a field, `__index__`, `__deepcopy__` | the rebuilt class, or the inference, lacked them | sequential |
| `other.rate` in `__lt__`, or `"{0.rate}".format(x)`, inside a `try` | the property was not inlined there, and the handler caught the piece's AttributeError | the other side is followed; such an error is never caught; such a template is sequential |
| `items[0].typo = 1` on a class with slots | the rebuilt class took it | assignments are dispatched |
| a `__repr__` that counts, or reads a variable of the loop | native code ran it on a copy, and remembered the text | sequential, or the Python engine |
| `Number.register(Mine)`; `register` on a subclass | only the tested class's own registry was read | a wire on `register` |
| `f(*items, d[key])`, `f(0, *items, z=items.pop())` | the list was spread after a later argument had changed it | copied unless only names and constants follow |
| `nsmallest(0, generator)`; a key that reads what the generator changes | the model gathered all items first | keys are taken as items come |
| `x += 1` on None, then `str(e)` | `+=` had become `+`, and so had the message | kept if any handler reads its error |
| `a, b = iterator`, caught | the iterator was drained | one item too many is taken |
| `median` of lists, `math.prod(start=[...])`, `commonprefix`, `__abs__` | the result was taken for a number or text | sequential |
| `for k in d:` around a pass that changes `d` | `d` was emptied and refilled under its iterator | sequential if an iterator could notice |
| a loop over fixed keys that are objects; `a_set in d` | the frozen keys were copies, in a frozenset | not frozen |
| `copysign(1, total)` where the sum is NaN | a fold may change a NaN's sign | plain Python |
| `held.update(held_lists)` | a crash: a class test filled the stand-in in mid-commit. The only fault that a generator found | the test no longer asks the object |

- **Probes that pass may prove nothing.** The first 20 searches all passed because a `from enum import *` in their prelude had turned
  holding off. Probes with several features often ran sequentially for one of them. Each was then split up, and its mode read.
- **Stopping at every caught TypeError** would make all messages right. It would also make `errors.append(str(e))` on a column with
  many Nones sequential (reasoned, not tried).
- **Finding iterators** searches the heap, so it is done only for a container with other holders, and never for a dict without gaps that
  loses no key. `for k in totals:` around a sum is common, and stays parallel.
- **One difference stays.** `copysign(1, math.nan * -1)` is 1 in Debian's `python3` and -1 in the library that the cluster embeds,
  in a run with no passes at all.

### New seeds

After those fixes the generators ran 101,475 seeds from 90,000,000 on, in both engines. For 50,475 of them, every run that holds
collections had its threshold at zero.

| generator | jobs | how they ran |
|---|--:|---|
| `random_programs.py` | 33,550 | 27,170 parallel (25,743 native), 4,267 partly, 2,113 sequential |
| `random_folds.py` | 4,200 | 3,068 parallel, 818 partly, 314 sequential |
| `random_aliases.py` | 8,350 | 2,127 parallel, 4,368 partly, 1,193 with a sequential loop, 662 raised |
| `random_collections.py` | 12,550 | 9,843 had a held collection or a view |
| `random_sources.py` | 8,375 | 4,286 held |
| `random_views.py` | 8,375 | 1,863 views |
| `random_searches.py` | 8,375 | 1,588 searched natively |
| `random_regroupings.py` | 8,350 | not counted |
| `random_sets.py` | 4,175 | 2,180 parallel, 201 partly, 534 sequential, 1,260 in the driver |
| `random_walks.py` | 4,175 | 1,690 as passes |
| `random_windows.py` | 1,000 | 990 needed a repair round |

Two seeds of `random_collections.py`, 90054317 and 90084899, differed from the reference. Both list a set that holds None, whose hash
is an address in Python 3.11, and the reference runs in another executable. Each gave the same answer split as in a plain run of the
embedded interpreter. The generator now uses None as a key only in jobs that make no set.

## A generator for the job's own classes

Probes written by hand were still finding faults in classes, so `random_classes.py` draws a class (plain, dataclass, named tuple, enum
or container) and uses it as a key, an accumulator, carried state or a sort item. Each job runs in both engines, with nothing held and
with everything held. The generator and the fixes changed between runs.

| run | jobs | parallel or partly | wrong or crashed |
|---|--:|--:|--:|
| before any fix | 9,000 | 2,660 | 19 |
| after the first fixes | 9,000 | 2,186 | 3 |
| with changes after the loop, and a second loop | 9,000 | 2,030 | 2, and 2 that printed an address |
| new seeds | 20,000 | 4,678 | 2 |
| without most parts that are always refused | 15,000 | 4,650 | 6 |
| new seeds, after every fix | 9,000 | 2,116 | 0 |

Two more runs without the refused parts were cut short by a job that added a container to itself, which plain CPython did not finish. The generator
now leaves those out. The two runs found one fault, the table's last.
Each fault has a case in `rebuilt_classes.txt`. The 520 jobs of batches 1 to 13 kept their modes and engines.

| job | what went wrong | fix |
|---|---|---|
| `total += Money(...)`, where `__post_init__` assigns | it was taken for a change in place, so the sum was lost | the job's own `+=` is never part of a fold |
| instances with only `__lt__`, as keys | `__lt__` switched off the check on identity, and each copy was a new key | it does so only for ordering |
| `first.get(k) or Level(0)`, for an `IntEnum` | every instance was taken to be true | only those of plain classes are |
| `groupby` on keys with `__eq__` or `__ne__`, or on one NaN | the model used `!=`, and ignored identity | it uses `==`, and is given up at a key that differs from itself |
| a `__bool__` or `__eq__` that changes something | pieces and models asked more often, or asked a copy | plain Python |
| keys that change, or whose `__eq__` is no equivalence | a copy of the table compared them anew | pieces hash no instance with its own `__eq__` or `__hash__` |
| a `cached_property` on a frozen dataclass; an attribute on a named tuple | a value that was copied freely could change | sequential |
| `base + derived`, with an inherited `__radd__` | the rebuilt subclass seemed to override it | sequential |
| a named tuple with `__len__`; a class attribute or a default beside slots | the rebuilt class acted otherwise | sequential, or the driver runs the record |
| `counts[new_object, flag]` | a crash: only the top of a key was checked for new objects | tuples are too |
| a special method that reads a list which the loop appends to, beside state by key | a write past a vector's end: a cell's sink joined a log that needs positions | such a log has no route |
| a property over a base's slot | restoring the slot ran the setter | sequential |

- **One clean run says little.** Every widening of the generator found something, and the lost sum came up once in 20,000 jobs.
- **About two thirds of the jobs run sequentially.** They still test the refusals, and the models, which run either way.
- **Keys with their own `__hash__`** were first refused only if the loop changed them, then also if they were older than the loop. An
  `__eq__` that is not symmetric got past both. Such keys were never merged in parallel, so the blunt rule costs little.

## Hunts with unusual jobs, after the second round's changes

Each was model-written from the user docs alone, with new jobs, and ran on a real cluster with default and small `hold_above`.

| hunt | jobs | wrong kinds found, all fixed since |
|---|--:|---|
| 1 | 677 | a closure's shared cell; exceptions, views and ISO dates in results; csv dialects; computed global names; `is` on a field across passes |
| 2 | 809 | `groupby` reading ahead ([groups](closing-groups.md#reading-a-group-ahead)) |
| 3 | 330 | a warm cache with equal keys |
| 4 | 301 | `n = n and x` ([folds](finding-folds.md#a-flag-that-was-not-one)); warning filters and log levels |
| 5 | 360, from templates for one accumulator | none |
| 6 | 300 | none; two were refused by name |

Four hunts in a row each found a kind that a million generated programs had not. A clean hunt is weak evidence.

## Three more hunts

All were model-run, on real clusters of three nodes.

| hunt | jobs | found |
|---|---|---|
| before the work on speed: changed state, versions and tangled loops, on 3.11 to 3.14 | 344 | 12 wrong from views and contexts that lost their link ([views and aliases](views-and-aliases.md)), and 51 from newer clients. None of the 98 loops |
| from 14 templates aimed at the new features, with a hot account, fresh writes and `hold_above` of 4 to 64 | 730 | nothing |
| by hand, at the edges of the same features | 569 | two kinds |

- **A shared scan did a later loop's work although a `break` skipped that loop,** and so overwrote its total. It also missed a source that a helper rebound. Such loops no longer share.
- **The least or greatest of the job's own lists came back as a copy.** The fold's score was bound to the piece's copy, while any other stored value is worked out again by the driver. This was older than the new features.

The templates had shared scans too, with statements between them, but no outer loop. Generated jobs find what their author thought of; each hunt by a fresh reader has found more.
The authors of the speed work also found four older wrong answers in ordinary jobs that six hunts had passed ([cliffs](cliffs.md)). So more probably remain.

The next hunt, of 324 jobs, found only that a newer client's `sum` named the wrong type in a `TypeError`. The one after, of 340, found nothing.
