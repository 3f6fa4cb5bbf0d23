# promise-608: An unseeded Crammer-Singer fit was answered

**Found by** an independent tester (a model).

**How it showed.** `LinearSVC(multi_class="crammer_singer")` ran without a seed, which 0.4 refused.

**Cause.** The guard let a draw pass by `penalty` and `dual`, which that solver ignores.

**Fix.** It passes only for `ovr`.

**Test.** `a fit that uses its seed, whatever its penalty` in `tests/client/package_jobs.txt`.

**Cost.** None.
