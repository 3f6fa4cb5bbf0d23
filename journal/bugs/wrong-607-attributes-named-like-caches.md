# wrong-607: Attributes with the names of caches vanished

**Found by** an independent tester (a model).

**How it showed.** `_id`, `_index` or `_cache` was lost from a sent frame, a returned graph and a returned subclass of `NormalDist`. A subclass's own `cached_property` was worked out again, from changed data.

**Cause.** One list of all packages' caches was applied to every class.

**Fix.** An attribute is left out only for the class whose package keeps a cache of that name.

**Test.** `attributes with the names of a package's caches` in `tests/client/package_jobs.txt`, and `test_a_returned_graph_keeps_attributes_with_the_names_of_caches`.

**Cost.** None.
