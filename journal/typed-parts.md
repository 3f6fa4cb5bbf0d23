# Values that were still handled whole

**Problem.** Three kinds of large state lost their parallelism, because something treated them as one value.

| state | what happened | change |
|---|---|---|
| records, nested tuples and named tuples in a log | each was encoded and decoded on its own, and a list of named tuples was filled to be sorted | their parts get typed columns; a named tuple sorts as a tuple |
| a held list under `reversed`, `zip` or `bisect` | it was filled | an exchange makes a rearranged copy; `bisect` reads a few ranks |
| a dict of a few large sets or dicts, or a dict of dicts of lists | each value was one row, and one piece's work | the log is parted by the dict's keys, and each group is routed as a variable of its own |

The last change replaced the special route for [a few long lists](long-lists.md), which is now one case of it. A group of anything but a
list costs a stage, so there may be 12 of those and 64 of lists. Neither limit was tuned here.

A rearranged copy hides later changes to its lists, which CPython's iterators would see. The loop checks for them at each item, and the
job starts again without the copy.

## Figures

One node on 8 threads of a busy AMD EPYC VM, 4 million records, the better of two runs, or one if it took over 6 s. Every answer was
CPython's. "Before" is commit `5ebdad9`. The columns were not taken alternately, and other work landed between them.

| job | before | after |
|---|--:|--:|
| the latest record for each of 2.6 million pairs, then a sum over them | 4.53 s | 1.62 s |
| sort a list of named tuples | 16.6 s | 0.57 s |
| a sum over `enumerate(reversed(xs))` | 0.76 s | 0.15 s |
| a count over `zip` of two sorted lists | 1.51 s | 0.46 s |
| three `bisect_left` calls on a sorted list | 0.64 s | 0.18 s |
| a set of pairs for each of 4 channels | 5.04 s | 0.79 s |
| the median of each list in `by[channel][declined]` | 2.21 s | 0.31 s |

## Not done

`zip(xs, sorted(xs))`, where `xs` is a plain comprehension over the table, still brings both lists to the driver, and took 2.6 s. Such a
list is read from the table each time and is not held, so it has no rows to rearrange.
