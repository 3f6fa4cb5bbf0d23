# Iterators, slices and reductions stay out of the heap

## The problem

Online gradient descent over six weights took 572 ns a record, and by hand with scalars 53. Each turn of `zip(w, x)` made a tuple through three calls of the machine.

The aim was also that short texts, tuples and small objects be words as keys, members and items. A profile of 366 wide jobs, one at a time, said how much that could give:

| share of all samples | what |
|--:|---|
| 13.8% | the kernel |
| 12.9% | compiled code |
| 6.5% | checksums |
| 4.4% | interning text, with its sweeps |
| about 1.5% | making and marking sequences and tables |

So on the jobs that had been tuned for, the heap is small. I then wrote 45 short loops in the idioms of per-account state, without looking at what the compiler handles.
Over half took over 100 ns a record, and most of that was in the machine's general path. **The cost is in cliffs, not in the mean.**

## What was built, and what each gains

One node with four workers, 4 million records, processor time in ns a record, the better of two runs. The machine was busy, and loops that nothing here touches moved by up to 15%.
The rows of enums are single runs. The builds differ in other work too. The changes were not timed one by one: each loop stands in the row of the change that its profile points to. Every answer was the same.

| change | loop | before | after |
|---|---|--:|--:|
| **Walks.** An iterator that only one loop gets is positions in registers. `zip`, `enumerate`, `reversed`, `pairwise` and views nest freely | gradient descent | 572 | 118 |
| | `enumerate(zip(xs, xs[1:]))` | 94 | 25 |
| **Reductions.** `sum`, `min` and `max` are loops over a walk, with `key` inlined | `max(d.values())`, `max(d, key=d.get)` | 382 | 44 |
| | `min(window, key=...)` | 181 | 54 |
| | `sum(window)`, `max(window)` | 63 | 24 |
| **Slices and `+`** are one exact allocation, and a display on the right is never made | `sum(h[-5:])`, with the row above | 138 | 42 |
| | `[x for x in h[-20:] if ...] + [new]` | 190 | 81 |
| | `(last + (kind,))[-3:]` as a key | 185 | 95 |
| **Up to five sorted items** are exchanged in registers, and strs are ordered by their first bytes | `tuple(sorted((a, b)))` as a key | 240 | 14 |
| Up to six are sorted by insertion, and up to 64 with no allocation | append, sort, cut to three | 186 | 103 |
| A tuple is compared with a stored one item by item | `v > best[k]` | 109 | 39 |
| Equal words skip the general comparison | `window.count("declined")` | 108 | 40 |
| A dataclass's fields are found by interned names, with no vector | a frozen dataclass as a key | 375 | 183 |
| | sorting ordered dataclasses | 1,281 | 671 |
| Enums and dataclasses are compared inline, and a plain member is probed as a word | arithmetic and order on an `IntEnum` | 818 | 35 |
| | a set of frozen dataclasses for each account | 175 | 96 |
| `most_common` sorts only what it returns | `c.most_common(1)` | 227 | 78 |
| `round(x, -2)` is an exact remainder, and was CPython's | a histogram by hundreds | 643 | 109 |
| A run that one text settles no longer ends at `map`, which sent the whole loop to the Python engine | `a, b, _, _ = map(int, ip.split("."))` | 973 | 151 |

Walks replace four separate emitters of loops, and reductions replace two lists for each `min` or `max` with a key.

**Against fixed lengths in the carry.** The specialiser could have turned a list of six weights into six variables. That needs a proof of the length and a way back at every exit, and serves only that shape.
Walks serve any length, and guess nothing. Gradient descent is now at 118 and not at 53. A pass whose weights forget slowly reads the table four times before it goes on in one lane, so **the next gain there is in rounds, not in the loop.**

## What failed

**Bounds before libm, in the body.** A great-circle distance that is compared with a limit was 11% of three heavy mixes, the largest share in compiled code. The filter cannot drop its rows, since `previous = t` changes the carry.
So I copied the code from the first call of libm on, with the filter's intervals in place of results, and went back to the exact code at any doubt (commit "Try bounds in the body before it calls libm").
It was right on the random loops, and slow: about 300 instructions in one chain, against 57 ns of libm. One loop went from 36 ns to 28 and to 33 in two trials, the job itself gained nothing beyond the noise, and compiling took 16 ms more. It is removed.

One approximate value with a radius that is known at compile time should take about 80 instructions. That was not built: libm was the largest cost in only one of the five such jobs that I profiled.

**A wrong answer**, for half an hour: [wrong-1340](bugs/wrong-1340-pairwise-took-an-item-too-early.md).

## What was left, and why

- **Short texts are still interned.** A cell has one word, and ids have 9 to 15 bytes. Slots that hold the text would touch one cache line in place of two or three, for four times the table. At most 2% in the mean, and not tried.
- **A tuple in a set or a list is still an object.** In `orphan_refunds`, making them is 4 of 50 ns.
- **Small sets** are the worst cliff that remains: three flags in a set, and two operators on it, take 300 ns. A `frozenset` as a sink's key takes 180 and a frozen dataclass 100, since the address is looked up first and always misses. `describe` in `emit/sinks.cpp` could take the words of `emit_compared_fields`, if `NativeSink::pin` pinned those.
- **Each use of an attribute checks its row anew,** in about 12 instructions and with a slow path of its own. An object never loses an attribute, so a place that one use has found could serve all that it dominates.
- `str(n)` of numbers that never repeat pays for a memo that never hits.
- **Copying a cell as 16 bytes stalls** if its two words have just been stored. That was over half of the time to add an atom, by the samples. `copy_cell` avoids it; look for it in any new loop over cells.
