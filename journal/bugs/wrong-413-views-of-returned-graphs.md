# wrong-413: A returned view did not follow its graph

**Found by** an independent tester (a model).

**How it showed.** An edge that was added to a returned graph was missing from its returned subgraph.

**Cause.** Every view came back as a frozen copy.

**Fix.** If pickling meets a view's graph too, the result is pickled again with networkx's own filters. A filter of the job's is then refused. A lone view stays a copy, which spares its graph the journey.

**Test.** `test_a_returned_view_follows_its_returned_graph`.

**Cost.** Such a result is pickled twice.
