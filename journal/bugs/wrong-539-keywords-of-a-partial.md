# wrong-539: A partial's keywords came last

**Found by** an independent tester (a model).

**How it showed.** `partial(dict, source="card")(id=t.id)` gave a dict in another order.

**Cause.** The lowering appended the partial's keywords to the call's.

**Fix.** They come first, also where the call replaces one.

**Test.** `test_a_partials_own_keywords_come_first` in `tests/differential/test_function_values.py`. Its case with `dict` fails without the fix.

**Cost.** None.
