# promise-522: A weekday could not be returned

**Found by** an independent tester (a model), who ran the client's tests [on the defaults](../weakened-tests.md).

**How it showed.** In an environment with Python 3.12 or 3.13, a job that returned `calendar.monthrange(2026, 2)` was refused after it had run.

**Cause.** From 3.12 on that holds a `calendar.Day`, which was not among the types that the client rebuilds.

**Fix.** Days, months and the plain calendars are on that list.

**Test.** The case `weekday_of_a_month` on the default cluster, which fails there without the fix. The fix costs nothing.
