# A warm cache's function printed again

**Found by** trying a lead of an independent tester (a model).

**How it showed.** A job printed for calls that the client had already cached.

**Cause.** The cluster repeats those calls, to see that no result is stale. A cache of texts whose function used only the library was not sent at all, though `print` is the library's.

**Fix.** What the repeated calls print is dropped, and a function that prints has its cache sent.

**Test.** `test_a_warm_cache_prints_only_for_new_calls`.

**Cost.** Such a cache is now sent, and its calls repeated.
