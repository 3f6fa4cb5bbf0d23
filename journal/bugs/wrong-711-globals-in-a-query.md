# wrong-711: A query did not find the job's globals

**Found by** an independent tester (a model).

**How it showed.** `frame.query("x > @LIMIT")` raised `UndefinedVariableError`, which a job could catch. `pd.eval` and formulas raised likewise.

**Cause.** Only `globals`, `eval` and `exec` made a job send the globals that its strings name.

**Fix.** The functions that read the frame of their caller do too, and the other globals are marked, so that their use refuses. A first version refused a query on a column that has the name of any global, as pandas asks whether that global is a class. That one question is answered.

The functions are known by a list. Marking the globals of every job with a package was not tried.

**Test.** The cases with "global" for pandas and formulas at the end of `tests/client/package_jobs.txt`.

**Cost.** Beside `pd.eval` or a formula, each global that a string names is packed twice and sent.
