# promise-794: A query with datetime or inf was refused

**Found by** an independent tester (a model).

**How it showed.** `frame.query("x < inf")` was refused beside `from math import inf`, and so was one on a column named `datetime`. 0.4 answered.

**Cause.** pandas looks six names up in its caller without an `@`, and the fix of wrong-711 marked them as unsent.

**Fix.** They are sent if a string names them.

**Test.** "globals that a query finds without a mark" in `tests/client/package_jobs.txt`.

**Cost.** None.
