# The last check of answers in release 0.6

An independent tester (a model), who wrote none of the code, looked for wrong answers and crashes where [narrow rows](narrow-rows.md), [numbered objects](numbered-objects.md), [state in classes](state-in-classes.md),
[columns and live prints](what-the-driver-does-with-large-collections.md) and [the planner](one-planner.md) meet the older mechanisms. The machine's load was 75 to 115, so nothing was timed.

## On `fc5fcd20`, the release's source

It mends the rest of wrong-1811, and wrong-1812. The author of those fixes ran the tester's scripts on it: 9,020 jobs of the 39 generators and 1,150 simulator seeds, from 599,235,000, and the 900 lookups. None was wrong.

## On `7d818f1b`

It is `215ba878` with three small fixes to calls and lookups.

| what | runs | wrong |
|---|--:|--:|
| all 39 of the repository's program generators, 180 or 190 new seeds each, from 598,368,000 | 7,340 | 0 |
| the simulator, on new seeds | 850 | 0 |
| cases that were changed at random, on their author's build of those fixes | 9,836 | 1, which is [wrong-1812](bugs/wrong-1812-tuple-in-a-parameter-copies.md). Nine more were set aside |
| lookups of keys without a hash | 900 | 6, which are what is left of [wrong-1811](bugs/wrong-1811-an-unused-lookup-of-a-signalling-nan.md) |

No job ran on real nodes of this build.

## On `215ba878`: no wrong answer and no crash

Every seed was new, and every job ran on Python 3.11.

| what | runs | wrong |
|---|--:|--:|
| all 39 of the repository's program generators, 430 or 440 seeds each, from 596,761,000 | 16,790 | 0 |
| the simulator, over all its kinds of scenario | 2,000 | 0 |
| the generators' jobs, with `hold_above` near the sizes of their collections | 958 | 0 |
| the tester's generators for holders, for steps on a pool of collections, and for named sums | 4,216 | 0 |
| written cases and generated jobs, changed at random | 5,955 | 0. Five differed in a way that was set aside, as below |
| jobs with large state on four real nodes and 200,000 records, under 110 kills and pauses of nodes, drivers and workers | 285 | 0 |

## What the search found before

It began on `dcc6d2c3`. The last two are fixed in part. The others are fixed, and their scripts pass on `215ba878`.

| bug | shape | found by |
|---|---|---|
| [wrong-1751](bugs/wrong-1751-a-last-value-joined-across-rows.md) | `last[k] = v` kept an earlier value, where `v` came from a regrouped dict | the repository's generators: 1 of 6,100 jobs |
| [three crashes](bugs/bug-a-loop-over-what-its-lowering-filled.md) | a loop over a large collection that it also reaches through a list | the same: 2 jobs |
| two more, in that file | a lookup in such a collection; `for k in wanted(): d.get(k)` | steps on a pool of collections: 14 of 6,300 |
| [bug-1721](bugs/bug-1721-a-copy-to-a-node-that-had-left.md) | the balancer threw for a node that had left | the simulator: 2 of 1,450 seeds |
| [wrong-1752](bugs/wrong-1752-arguments-that-a-built-in-does-not-take.md) | `append(a, b)` gave an answer, and no `TypeError` | changed cases: 89,000 in all |
| [wrong-1754](bugs/wrong-1754-a-frozenset-in-an-unrolled-table.md) | a frozenset from an unrolled table had another order | changed cases |
| [wrong-1755](bugs/wrong-1755-a-queue-inside-a-list.md) | a false "deque mutated during iteration" | changed cases |
| [wrong-1810](bugs/wrong-1810-messages-of-calls-with-wrong-arguments.md) | another message for some wrong calls | changed cases |
| [wrong-1811](bugs/wrong-1811-an-unused-lookup-of-a-signalling-nan.md) | an unused lookup of `Decimal("sNaN")` did not raise | 900 lookups of keys without a hash |

A case was changed in one of two ways. One respells it: a value goes through a list, a lambda or a helper, or a call gets other arguments. The other makes a slip: another operator, name or constant, or a statement that is moved or doubled.
CPython is the judge of both, so the changed job need not make sense.

**Set aside** were the documented differences of a record from a dataclass and of the table from a list, refusals, the order of a set with None or a NaN, and the messages of wrong-1810. Later runs told those by a pattern in the output, which could hide a new bug that looks like one.

## What showed nothing

| aimed at | jobs |
|---|--:|
| tuples as views, and the columns of `zip(*rows)`, by 88 uses | 1,760 |
| the proof of what later code sees, shared strs, `union(*sets)` and `dict(groups)` | 1,002 |
| numbered objects and seeded draws, with shared attributes and special methods | 971 |
| settings and parts, where a rare record changes the setting | 4,000 |
| equal long numbers of four types, and the texts of floats | 375 |
| named sums, and tuple keys with equal constants of other types | 1,014 |
| NumPy and pandas on large lists, on two real nodes. 155 got an array from columns | 675 |
| live prints on real nodes, beside lazy collections that raise, restarts and odd line ends | 18 |
| narrow rows on three or four real nodes, with 120,000 to 300,000 records whose units, widths and nulls change along the table. They had hot keys, samples, a second table and saves | 1,117 |

Of the last, 402 ran with a `job_memory_bytes` of 120 MiB, under 235 kills and pauses. Nine of those were refused for memory, and the others were right. A lone surrogate is printed as its escape.

**Not covered:** tables large enough for optimised code on real nodes, several machines, cells, cut links, Python 3.12 and 3.13, and the sanitizers. The tester's generators are not in the repository.

## What I learnt

- **Run the repository's generators on new seeds first.** Fifteen minutes of that found the worst bug, and two crashes. CI's fixed seeds had passed.
- **Reading the new code found nothing.** I wrote about 70 cases against facts that it seemed to assert, and each was checked somewhere else. A generator for the shape of a known crash found three more places within minutes.
- **Vary how a collection is reached, and not only what is done to it.** One job in six crashed once the loop's source was also in a list.
- **Limits near a collection's size matter.** Most generators hold everything or nearly nothing. wrong-1751 needed a piece that kept its calls between two that wrote rows.
- Changing written cases at random is cheap, at about 20 jobs a second on a core, and it reaches the near misses of each rewrite's pattern.
