# wrong-1903: Cached helpers lost changes, missed entries or recursed too deep

**Found by** an independent tester (a model). The missed entry was first suspected by a reviewer (a model).

**How it showed.** A change to a cached array was lost. An `np.str_` missed the entry of an equal text. A table that was changed through `getattr(module, name)`, or NumPy's print options, changed results that CPython had cached. A memoised recursion raised `RecursionError`.

**Cause.** Pieces run without the cache. That was allowed unless a heap object in the result was mutable, or the source spelt a subclass of `str`, a change to a table, or `cache_clear`. Only numbers were checked, at the job's end.

**Fix.** Results must be of listed kinds, and a package's function is not fixed. The real cache is checked when it is dropped, and so is each later call by the driver: its key, its result, the Decimal context, and a `RecursionError`.
A digest of all that the function stands on is taken at its first call, and compared at each pass and at the driver's calls. After a failed check the job starts again with its caches kept. A recursive function keeps its cache, since CPython may also raise `RecursionError` where pieces would not.

**What failed.** A check at the job's end alone would miss `with np.printoptions(...)`, which undoes itself. The first fix noticed attributes of modules that were read by a computed name. That missed `Kind.__str__ = f`, a table that goes to the job's own `tool.max`, and `__wrapped__` after `functools.wraps`; the digest needs no list of ways.

**Test.** `language/caches.txt` and `test_a_cached_function_s_table_is_changed_under_no_name` in `test_permissions.py`; three cases in `package_jobs.txt`.
