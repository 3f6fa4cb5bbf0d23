# Lazy iterators were read ahead of changes

**Found by** an independent tester (a model), reading the code. The developers (models) found the last four rows, while writing variants.

**How it showed.** A forward fill over `zip(xs, xs[1:])` did nothing. `groupby`, `update(generator)` and lists that are never built missed changes
too.

**Cause.** Each runs code at another time than CPython, and checked too little of what lies between.

**Fix.** Each now has its condition checked.

| what | was checked | is checked |
|---|---|---|
| `zip(xs, xs[1:])` as `pairwise` | nothing | the list is unchanged, before and after each item |
| `groupby` over a held collection | only variables, and the source is none | the loop changes neither the source nor its items, and no second loop resumes it |
| `update(generator)` in a body | the generator does not spell the receiver's first name | what the generator reads is apart from what `update` changes (`lower_timing.cpp`) |
| `groupby` in a body | the key looks pure | likewise, and the part that runs ahead leaves no trace |
| a generator or `map` that starts later | nothing | its dict, set or deque does not change meanwhile, or it gets a real iterator; over a held dict it always does |
| an unbuilt list given to a function named like a model | nothing | open iterators give up once the job's own code has the list |
| an unbuilt list's helpers | positional defaults of functions | keyword-only defaults too, and those of methods |
| an unbuilt list, where the loop uses an object that pieces cannot have | nothing | that code could reach nothing that the list is computed from |
| an unbuilt list, where the loop changes the Decimal context | nothing | the job names no context, or every step is known |
| a group that is read after `break` | nothing | no group can outlive the loop |
| `d.update(zip(keys, d.values()))` in native code | nothing | the iterator does not draw on the receiver |

**Test.** `tests/differential/language/near/timing.txt`. `random_timings.py` generates such jobs: 27 of its first 300 were wrong before, and none of
12,000 is now.

**Cost.** These figures cover all the fixes to rewrites of this release. The 177 jobs of the fixed mix and the wide set ran on 300,000 records, on one
node and four cores of a busy machine, old and new in turn. Each gave the same answer with the same modes and engines, so **none stopped being
parallel**, and they took 3.1 to 3.7 s in all before
and 2.4 to 3.6 s after, in three runs. None of the 600 jobs of `tests/unseen` changed its modes either.

**Tried.** Checking `zip` only before each item missed a loop that the driver ran whole in native code. The lead about a half-read `groupby` that
misses appends could not be reproduced on the old program; the check on resuming covers it.
