# A dict lost and gained keys under its iterator

Found by an independent tester (a model). `countries["uk"] = countries.pop(name)` inside `for name in countries` visited 2,036 entries, where CPython visits 2,000.

**Cause.** A dict's iterator is a position in its array of entries, and checks only the size. An insertion into a full array closes its gaps, and so moves entries under the position.
A dict that has been through a pass is rebuilt without gaps, and with other spare room. Native code and held collections already gave up at such a change. CPython's own iterators, in the driver and in pieces, did not.

**Options.**

| option | outcome |
|---|---|
| find such loops in the source | not tried: an alias, a helper, `zip` or a stored iterator hides one, and it would have to be known before the first pass |
| keep each dict's layout through passes | not tried: every fold would have to replay removals |
| lengthen the iterator to hold a version | dropped on reading CPython: `__reduce__` copies the struct to the stack and steps the copy |
| compare the keys' address and spare room | dropped: a free list hands the same address out again |
| keep the version of the keys in the upper half of the iterator's position | chosen |

CPython 3.11 resets `dk_version` whenever a key comes or goes. Each step of the six iterator classes now compares it (`driver/guard/dict_iterators.cpp`). A piece then leaves its record to the driver, and the driver starts the job again as plain Python.
A reversed iterator has a position before its first step, so it is stamped when it is made. A dict that the job was sent was laid out in the client, which plain Python cannot mend, so there the job is refused.

Sets, deques and `OrderedDict`s needed no change. The last two raise at any change, and a set that is gone through keeps its layout.

**Tests.** `tests/differential/random_iterators.py` writes such jobs over six kinds of collection, with views, wrappers, aliases, helpers, methods and inner passes. Release 0.3 got 14 of the first version's first 120 wrong.
With the fix, 1,900 seeds of that version and 1,000 of the present one were right, in both engines, held and not. `test_iterators.py` runs 120.

**Cost.** A step of a dict's iterator in CPython takes about 3 ns more: 20 million steps of `list(iter(d))` took 171 to 182 ms, against 106 to 109 ms. Native code pays nothing.
A loop that would refill a carried dict under an outer loop's iterator is now sequential even if it removes no key, since that iterator would notice the refill.

## What a second reader (a model) closed

| remainder | now |
|---|---|
| a copy of a sent dict inherits the client's layout | the change is refused in any job that was sent a dict or an object of its own classes. Following copies was dropped: `dict(d)`, `{**d}` and `d \| e` clone the keys inside CPython, and a resize loses any mark in them |
| a dict that is emptied and refilled from its own copy got its old version back | `update`, `\|=` and `__init__` of an empty dict reset the version. Watching `clear` would miss `popitem` |
| instances share their keys, and so the version | an instance's dict gets keys of its own when it is first gone through. A change of keys is then refused, as the client's would still share them. `ma_version_tag` was dropped, since it also moves with values |

Each has a test in `test_iterators.py`. The cost is a test for emptiness in those three calls, and one rebuilding of each instance dict that is gone through; not measured.
