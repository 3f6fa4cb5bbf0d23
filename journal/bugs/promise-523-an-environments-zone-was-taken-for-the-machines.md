# promise-523: An environment's time zone was taken for the machine's

**Found by** an independent tester (a model), who ran the client's tests [on the defaults](../weakened-tests.md).

**How it showed.** In a conda environment, a job that opened each zone of `available_timezones()` was refused for looking at its machine.

**Cause.** Conda's zones include a plain file `build/etc/localtime`, and the guard went by the name alone.

**Fix.** The machine's zone is a link, so a plain file of that name may be read.

**Test.** The case `each_zone_that_is_named` on the default cluster, which fails on conda's Python without the fix. `test_driver.py` still has `localtime` refused. The fix costs nothing.
