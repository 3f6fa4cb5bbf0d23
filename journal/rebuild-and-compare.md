# Rebuild and compare

**Problem.** The client sent `def` and `class` statements with their decorators, and the cluster ran them again with today's
globals. Whatever had happened to an object since was lost, in silence: a replaced method, a `singledispatch` registration, a
default whose name had been rebound, the Decimal context. A script that compared five such jobs with CPython got five other answers.
Fixing those five would leave the next five.

## Options

| option | |
|---|---|
| Pickle code objects | only reasoned about. The cluster analyses source, and bytecode differs between 3.11 and 3.14 |
| Rehearse the rebuild in the client, and compare there | only reasoned about. Class bodies and decorators would run again in the analyst's process, with their effects, and it would not show what 3.11 makes of them |
| Run the source again, and patch the differences | only reasoned about. A body that read a file, or a name that is gone, cannot run again; a registering decorator registers twice |
| **Build from the live objects, and have the cluster compare** | built |

Only the bodies of functions travel as source. A class statement is written from the class (`classes.py`), and keeps the source of
those methods that are still the body's own. Decorators are never run again: a wrapper is a closure like any other, and `lru_cache`,
`singledispatch`, `dataclass` and the like are applied from their live settings. `__init_subclass__` and a metaclass's hooks are
taken off while a class is made, since their effects arrive as state.

`support/` describes the graph of objects, and runs on both sides, so the description is written once. It reads an instance's real
`__dict__` and slots and not what `__getstate__` says, so it does not share the packer's blind spots. It travels with the request,
without hooks and outside the analysis. Names, docstrings and the Decimal context are set there too. Anything that could change what
is called is assigned in the job's own source, where the analysis sees the reference.

Three tests show the check catching state for which the packer has no code: an attribute hidden by `__getstate__`, an attribute on a
`Counter`, and a deleted `__eq__` of a dataclass. The generator of notebook cells found one needless refusal, as Python merges a
partial of a partial only sometimes.

## Sets

I expected some order of insertion to give any set's order. It does not, once members have been removed, and a frozenset's size
cannot be chosen. The client reads the table's slots with `ctypes`, and the driver fills a table likewise, so later additions also
land where they would in the client. Strings under a random hash seed and objects hashed by address cannot be found in such a table:
see [the order of sent sets](order-of-sent-sets.md).

## Caches

A warm `lru_cache` is ordinary, as analysts try a job locally first. It matters only if it is stale. The cluster repeats the cached
calls and compares the results, unless the function uses nothing but its arguments and the library.

## The library

The cluster compares the library's values that a job names. Patches that a job reaches only through the library, such as
`calendar.mdays`, cannot be compared with the cluster's, as versions differ. The client looks in each module that the job uses for
the analyst's functions, and for constants that no longer match the module's source. Other changes inside a module went unnoticed, until
[the comparison with a fresh library](a-fresh-library.md) replaced this.

## Newer clients

I compared the syntax trees of 38 modules of the library from 3.11 to 3.14, and the string methods on every code point.
`correlation`, `covariance`, `linear_regression` and weighted `fmean` now rest on `math.sumprod`, which the cluster lacks, so they are
refused. `Counter.total()` is common, and is rewritten to the client's `sum`. Unicode depends on the data, so the client cannot judge
it: the cluster watches the methods that consult Unicode's tables. A piece does not know the client's version, and leaves such a
record to the driver. Emoji have no case and are no letters, so they count only for `repr` and a few properties.

This part is a list, unlike the comparison. What it misses is chiefly the wording of errors. [It was later turned round](newer-clients.md).

## Cost

All 600 unseen jobs are exact, and each pass has the same mode and engine as before (1,500 records, `hold_above` 200).

| job, on one node and 20,000 records | before: whole wait (packing) | after |
|---|---|---|
| a Counter and a global | 3.8, 4.6 ms (0.2, 0.3) | 3.7, 4.6 ms (0.5, 0.6) |
| a dataclass with a method | 4.1, 4.9 ms (0.3, 0.3) | 5.6, 6.1 ms (0.9, 1.0) |
| a dict of 100,000 as a parameter | 749, 693 ms (81, 77) | 781, 829 ms (127, 116) |
| a set of 143,000 as a parameter | 386, 434 ms (55, 57) | 642, 618 ms (203, 227) |

Two alternating runs on four cores of a busy machine; medians of 200 jobs, or 3 for the large parameters.

## What the hunts found afterwards

Independent hunts with new jobs found two more gaps, both where the design had been cut short for speed.

- A global whose name is put together at run time raised `KeyError`, or gave a default. Every global that is not sent is now marked, and any use of one refuses the job.
- A warm `lru_cache` on a function that depends on nothing was not sent, on the guess that it could not matter. It can: `1.5` finds what `Decimal("1.50")` left. Only caches
  whose keys are all text or None are skipped now.

## A cluster on a newer Python

Built once against 3.13 from conda-forge, eight files did not compile: they read the digits of ints, dicts' version tags, dict views and a set's dummy entry. Porting those would
leave the larger part, since the models and native code follow 3.11's `sum` and `statistics`. So the differential tests never ran there, and the build now refuses other versions.
