# promise-495: Ordinary use of a package or a module refused jobs

**Found by** an independent tester (a model).

**How it showed.** Jobs were refused after the client had called `nx.connected_components`, for a subclass of `DataFrame`, for an unseeded `Lasso`, and for a module's `__lock`. Release 0.4 refused the second and the third too.

**Cause.** networkx swaps a wrapper's code at its first call. A subclass went by pandas' pickle, which reorders and drops attributes. `Lasso` draws a seed that it does not use. A module's members with two underscores had to be sendable.

**Fix.** A wrapper is described by what it wraps, and a package's caches are compared only if the job has their module. Subclasses of frames, series, arrays and graphs travel as values of their packages. A draw is allowed in three places of scikit-learn, under the options that discard it. Such a member of a module refuses only its use.

**Test.** The cases on networkx, caches, subclasses and seeds at the end of `tests/client/package_jobs.txt`, and `test_a_module_that_is_held_as_a_value_is_a_plain_one`.

**Cost.** None known.
