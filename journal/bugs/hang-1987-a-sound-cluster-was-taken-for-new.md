# hang-1987: A sound cluster refused its restore as "new"

**Found by** an independent tester (a model).

**How it showed.** Two of three seeds had been replaced, and the only table was dropped in order to restore it. Every change then got "this cluster is new", while `status` found nothing wrong.

**Cause.** "Has no table" stood for "is new".

**Fix.** The layout remembers that it has ever had a table or a drain. Both are changes that a new cluster is not allowed, so no command of its own is needed. Until an upgrade from 0.6 is finished that is not stored, and a node knows it only from what it has seen.

**Test.** `test_a_cluster_without_its_seeds_or_any_table_is_not_new`. **Cost.** None.
