# Small rules of Python that the lowering skipped

**Found by** an independent tester (a model), reading the code.

**How it showed.** Each row gave a wrong answer, most of them by missing an exception or catching the wrong one.

**Cause.** The lowering wrote the common case only.

**Fix.** Each rule is followed, or its record is left to the driver.

| rule | now |
|---|---|
| a method is looked up before its arguments | inside a `try`, a receiver that may lack it is tested first; arguments may not assign it |
| `del` and the end of `except ... as name` unbind a name | such a local has a flag |
| `print` writes each argument as it goes | it does, where an exception could be caught |
| `"%s %s" % (a, b)` is compiled as an f-string | `a` becomes text before `b` is evaluated |
| a bare `raise` in `finally` raises the exception in flight | it is left to the driver |
| `obj()` takes `__call__` from the class | it does |
| `__init__` must return None, and a cause must be an exception | anything else stops |
| annotations are evaluated | an inner function's globals are read; a bare annotation of an item is left to the driver |

**Test.** `tests/differential/language/near/statements.txt`.

**Cost.** No job of the fixed mix or the wide set is affected ([measured](wrong-6-lazy-iterators-read-ahead.md)).

**Tried.** Testing every receiver inside a `try` counted as a read of it, and made a loop that only appends sequential. So the inference says which
receivers need the test.
