# A job that started again kept its changes to the library

**Found by** an independent tester (a model), reading the code.

**How it showed.** After `logging.basicConfig(stream=...)` the job's log was empty, and `calendar.mdays[2] += 1` gave a February of 30 days.

**Cause.** The second run was in the same process. The digest of shared state was compared between jobs, but not between the runs of one.

**Fix.** It is compared before each new run too. If it has changed, the driver hands the node what its runs have taught, and a clean driver goes on with that,
on the same snapshot.

**Test.** `tests/system/test_starting_again.py`.

**Cost.** Timed in turn on a job of 6,000 records that starts again once: 6 ms became 9 ms. If it imports a module that is not preloaded, it needs another
process, and 26 ms became 51 ms. Other jobs pay nothing.
