# promise-795: Large globals were sent on a guess

**Found by** an independent tester (a model).

**How it showed.** Jobs failed with `LimitExceeded` beside an unused array of 305 MiB. 0.4 answered.

**Cause.** For a query, a global was sent although its name meant a local or a column. And `"base rate: {}".format` counted as a look at a view's base.

**Fix.** For a package's sake, a global of over 16 MiB is sent only if its name follows an `@` and no sent code binds it. Otherwise its use refuses the job. `format` counts only if some string has a field with an attribute. The size is that of an array, of a frame or of a container without its items.

**Test.** `test_a_large_global_that_is_not_used_stays_behind`.

**Cost.** A large global that only `pd.eval` or a formula names is refused. In 0.4 that job raised.
