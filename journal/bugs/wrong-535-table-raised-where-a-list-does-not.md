# wrong-535: A table raised where a list does not

**Found by** an independent tester (a model), as a contradiction between two pages.

**How it showed.** `for t in txns + archive`, `[None] + txns` and `txns * 2` ended in a `TypeError`, and `txns.copy()` in an `AttributeError`, as if the job had raised them. A handler of the job's could catch one, and give another answer.
So it was with `txns[0] = x` and `random.shuffle(txns)`.

**Cause.** The table's class lacked those slots.

**Fix.** It has them. Those that read give a list, and those that change it are refused. A `TypeError` that names the class, as from `sum([a, b], [])`, ends the job as a refusal.

**What failed.** A plain `nb_add` would also be called for `rows += txns`, and give a new list where the old one must grow. So with a list on the left it acts only at a `+` in the code.
Starting again with real lists was not chosen, as `rows += small_table` would then build the large table too. A first version missed a large list on the left.

**Test.** `tests/differential/test_table_as_list.py`: 14 of its 16 cases fail without the fix, and the others check `+=`. `concatenated` in `tests/system/test_second_tables.py`.

**Cost.** None for a job that was answered before.

**A second tester (a model)** found that the first fix read `co_code`, a tripwire, so `rows += table` made the whole job plain Python. It now asks CPython directly. A handler could also still catch the error of `sum([a, b], [])` or `copy.copy(txns)`; both now answer. Other C functions that demand a real list still raise, and the docs say that a table is none.
