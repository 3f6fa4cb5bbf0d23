# wrong-2260: `@wraps` above a cache ran the other function

**Found by** an independent tester (a model), who attacked the fixes of wrong-1903 and wrong-1907. 0.6 has it too.

**How it showed.** With `@wraps(fn)` above `@lru_cache` or `@contextmanager`, the cluster ran `fn` and skipped the wrapper's body.

**Cause.** The client and the lowering took `__wrapped__` for the function that is called, but `wraps` replaces it.

**Fix.** Both take the function that the cache really holds, and the client sends `__wrapped__` as an attribute. If `fn` is cached too, `wraps` has also replaced the parameters, and `typed` cannot be found out, so the client refuses.

**Test.** The `wraps_` cases of `state.txt`, and "a cache that wraps another function's name" in `language/caches.txt`.
