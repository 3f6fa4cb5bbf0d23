# Records that pose as dicts could not be rebuilt

**Found by** an independent tester (a model), reading the code.

**How it showed.** After the fix of [wrong-17](wrong-17-records-are-not-dicts.md), `dataclasses.asdict` on an object that held a record raised `TypeError`.
`t |= {...}` was lost. `dict(t) == t` was false with a NaN in a column that the job did not name. `pprint` wrote one unsorted line, and `reversed` raised.

**Cause.** Code that finds a dict calls its type, which could make nothing. `|=` fell back to `|`. `fields_of` made each NaN anew.

**Fix.** Calling the type makes a dict whose entries are attributes too. `|=` is refused like any other change. Every read of a NaN gives the same object. `pprint` is given the fields, as
json's encoder is.

**What failed.** The first fix made a plain dict, and its wrappers of `pprint` took no keywords and used up the recursion limit. A second tester (a model) found
all three. What remains is [wrong-48](wrong-48-a-record-is-no-real-dict.md).

**Tests.** `tests/client/test_record_uses.py`.

**Cost.** None for jobs that use attributes and subscripts.
