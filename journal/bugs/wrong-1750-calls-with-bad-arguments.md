# wrong-1750: Calls with bad arguments raised another error, or none

**Found by** a sweep of bad arguments, after a report that a `map` which was invalid in two ways raised another `TypeError` than CPython's. The report had no script.

**How it showed.** The sweep gave 50 shapes of library call every mix of good and bad arguments, on the table, on held collections, in a loop's body and under `try`. Another put 33 kinds of object through 22 operations that fail.
I had expected checks in the wrong order, and found none. There were three other things:

| in a loop | gave |
|---|---|
| `map(items, f)`, `len(f)` or `f + 1`, caught, with the message kept | `'builtin_function_or_method' object` for `'function' object` |
| the same with an `itemgetter` that has a [number](../numbered-objects.md) | `'itemgetter'` for `'operator.itemgetter'` |
| `map(items, f)`, `enumerate(g, 1.5)` or `islice(g, -1)` that is never started, as under `islice(..., 0)` | no error |

**Cause.** A piece has a built-in function in place of each of the job's, and an enum's member in place of a numbered object. A model is a generator, which checks nothing until it starts. The lowering made up for that only for
iterables that are data, and not for the options of the models that the driver has too.

**Fix.** A piece does not catch an error whose message names that type, so the driver runs the record. A numbered object's enum has the type's full name. A model that may start later has its checks made at the call,
and what is known not to be iterable is left to the driver.

**Test.** `tests/differential/test_bad_arguments.py`.

**Cost.** A record that catches such an error is run by the driver. No recorded plan changed.
