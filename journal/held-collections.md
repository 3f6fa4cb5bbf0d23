# Standing in for a collection that is not in the driver

A dict with an entry for each account was replayed into the driver, entry by entry, and every later loop over it
ran there. That bounded a job by one node's memory, and left the driver's share of the time the same on any number
of cores.

All times are of one node on a shared 32-thread VM whose other cores were busy, so ratios moved by a third from run
to run. Tables have 9 or 10 million records.

## What the job holds

These were reasoned about, and only the last was built.

| option | why not |
|---|---|
| keep the dict, and swap its type for a lazy subclass | C code that reads the table directly sees an empty dict, so a use that was missed is a wrong answer |
| prove from the source that all uses are safe, and hold nothing otherwise | one `print(d)` on a rare path costs the whole job its holding |
| compile the job again with hooks once a collection proves large | the running frames have the old code, so every earlier pass runs again |
| a stand-in that is no dict, hooks where it could escape, and a reference count to show that it has no other holders | chosen: a use that was missed raises, or works by duck typing |

The flow tells variables apart by spelling alone, because a closure's cell does not say whose it is. That only adds
hooks. On four small jobs of the mix, the flow, the search for holders and the checks around a pass were 68 of the
driver's 11,284 samples, not counting what they call.

## Loops over it are passes

The first version was tested on 92 written cases, and two had wrong answers. Both had one cause: the check for
"does the loop change an element?" ran before the entry's columns had types, so it saw no elements. The generator of
jobs with collections then found one in 600 seeds (`s & s`, for which CPython has a short cut with another order).
14,500 more seeds found nothing, but 90 jobs written to break it found these: a derived set that a later pass adds to, `UserDict().data = d`,
and `key=d.get` given to the job's own function.

**Shared elements.** `[(k, v) for k, v in d.items()]` makes `v` one object in two collections. Proving that nothing
changes it later needs an alias analysis of the whole job. Watching the few copies that reach the driver, and starting
again if one changes, needs none. Its cost is a second run with nothing held. Set algebra on the keys of a dict of sets
hit that at first, because finding the result's order fetched the values too.

**Set order.** It depends on the table's history, so a derived set keeps a recipe and CPython builds it if the order
can show. Pieces could not have computed it at that time; see [graph work](graph-work.md).

## What is held

- **By bytes, not entries.** The first rule was more than 200,000 entries. 50,000 accounts with their neighbours were
  regrouped in the cluster and then brought to the driver: label propagation spent 2.0 of its 3.0 s there. What is
  already in a scratch table now stays unless it is tiny; it then spent 0.13 s outside its passes.
- **From 32,000 entries, not 200,000.** One run each, best of four, on 8 cores:

  | job | 200,000 | 32,000 |
  |---|--:|--:|
  | Decimal sums and sets for 52,000 cards | 5.47 s | 1.36 s |
  | shared_devices (150,000) | 0.29 s | 0.14 s |
  | account_rank (44,000) | 0.36 s | 0.35 s |
  | merchant_outliers | 0.92 s | 1.24 s |
  | account_summaries (50,000, all returned) | 0.10 s | 0.20 s |
  | a table pass that looks into a set of 2,900 | 0.065 s | 0.135 s |

  The lower one wins more than it loses, and leaves less in the driver. For the last row, a collection under 256 KB is
  now filled and sent whole to a pass over the table. This was measured on one node only, which was a mistake: on 107
  nodes it sent two interactive jobs of the mix through an exchange, whose fixed cost grows with the nodes.
- **A few long lists are held one by one.** As five rows, quartiles by category took 18.8 s, of which 12 s were outside
  any pass. As five lists they took 2.9 s on 8 cores (but on less crowded ones) and 14.9 s on one. Each list costs
  several exchanges, so more than 16 lists stay rows unless they are very long.
- **A sorted list that is measured and cut is not held at all.** `rows.sort(); len(rows), rows[:20]` keeps the best 20
  and a count. At first this made one job slower than holding had: a variable in the key started as None, so the keys
  seemed unordered and every row came to the driver. The piece now tests for None.

## Ranks

A sorted table's key is the sort key, so item i cannot be looked up in it. Three ways were considered: have the exchange
number the rows, index them by sampling, or copy them once more with their ranks as the key. The copy needed nothing
new, and is made only when an index past 4,096 is asked for. It is parallel, but it is a third exchange; the other two
would be faster.

## Not done

- A returned collection is pickled by the driver and unpickled by the client. That was 0.35 of 0.72 s for one job.

## In detail, as of 0.6

### Operations

| operation | how |
|---|---|
| `d[k]`, `k in d`, `get`, `xs[i]`, short slices | fetched in batches |
| `d[k] = v`, `del`, `setdefault`, `pop`, `add`, `discard`, `append`, a `defaultdict`'s inserting lookup | kept in the driver, as an overlay, and written back before the next pass |
| `len`, truth | known |
| a loop, a comprehension, or a function with a [model](../docs/internals/frontend.md) | a pass over its table |
| `sorted`, `list.sort`, `most_common()` | [put off](../docs/internals/sorted-lists.md) until more than an end or a few ranks is read. A pass then takes the sort keys, and an exchange sorts by them and then by position |
| `statistics.median`, `median_low`, `median_high`, `quantiles` | [selection](../docs/internals/sorted-lists.md), or else a sort; the library's own code then reads a few ranks |
| `bisect_left`, `bisect_right` | the library's own search, which reads a few ranks |
| `reversed(xs)` and `zip` of held lists and ranges, where a loop takes them at once; a long `xs[::-1]` | an exchange makes a rearranged copy |
| a long slice that is written as `xs[a:b]`, `copy`, `dict(d)`, `set(d)`, `list(xs)` | shares the table |
| `&`, `\|`, `-`, `^` on sets and keys; `\|=`, `&=`, `-=` on sets; `==` on sets and dicts | [put off](../docs/internals/held-collections.md), and then passes with a join; one set may be the driver's. After a few changes in place by such sets, it is filled if it fits; otherwise `-=` and `\|=` go to its overlay |
| `tuple(items)`; `a, b = zip(*rows)` | a view of a list that nothing else holds. It serves loops, `len` and indexes. The columns share the table of `rows` |
| `x.update(y)` and `x.extend(y)` on two variables, `+` on lists, `+` and `-` on Counters | a pass over each held operand |
| in a loop over `d`, `d[k] = ...` at the loop's key, or a change to the value | the pass writes a new version |

**Lookups.** A miss also fetches [the keys that seem to come next](../docs/internals/lazy-collections.md), so a
walk costs a round trip for each level. Once the fetches have cost as much as filling would, the collection is filled.

**Writing back.** The overlay, and any element that the driver has changed, become rows of a new table. The collection is
filled instead if much of it has changed, if a new value does not fit its columns, or if its elements are shared.

**Order.** Each row has the position of its first insertion. A loop reads a dict where it lies, and its calls carry those positions, [as after a regrouping](../docs/internals/regrouping.md).
The rows are first sorted by position only if the loop stops, changes them, or logs calls from an inner loop.

A set's order is CPython's own. When it can show, the driver works
it out from the members' hashes (`program/set_order.h`), or has CPython apply the same operators to the same operands. `len`, `in`,
and `sorted`, `min` or `max` without a key do not need that. Nor does a set of ints that has lost no member, if all are below the least size that its hash table can have: its order is theirs, and the cluster sorts it.

**Loops that commute.** A loop needs no order if it only counts, sums ints, keeps extremes or fills flat collections (`collections/lazy/any_order.h`). It goes through the set as that lies.
A dict, set or list that it fills then has no known order either. That may be measured, looked into, or read by such a loop, which includes taking its best few if they do not tie. For any other use the job
[starts again](../docs/internals/frontend.md). So such a loop is tried only if the set's order does not fit in the driver, or if the results seem to be ranked or only looked into.

**Sorts.** The types of the sort keys must be totally ordered, and each key at most 1,365 bytes when encoded.
A named tuple counts as a tuple, unless its class has its own `__lt__` or `__eq__`.
Otherwise the list is filled and CPython sorts it, or raises.

**Rearranged copies.** CPython's `reversed` and `zip` see changes to their lists. If one changes during the loop, the job
[starts again](../docs/internals/frontend.md) and fills it (`frontend/demands/by_position.h`).

**A few large values.** A dict such as `seen[t.channel].add(t.account)` stays in the driver, and each large value is a stand-in
([groups](../docs/internals/regrouping.md)). So does a dict of such dicts. The values are reached by key, or by a loop over `items()` or
`values()`, also through `sorted`, `max`, `min` and `enumerate`. `dict(d)` and `d.copy()` share them, and `s.union(*d.values())` is a chain of `|=`.

**Tiny ones.** A tiny collection is filled for a pass over the table, since sending
it whole costs less than a join.
