# promise-1781: The first job after an environment's removal is refused

**Open.** Found by an independent tester (a model). It is what the fix of [promise-1780](promise-1780-a-client-never-learnt-of-an-environment.md) left.

**How it shows.** The nodes restart without the client's environment. Its next job uses only the standard library, and gets "the job needs Python 3.13.16, and the cluster has no such environment". The same job then runs in the built-in 3.11, as a new client's does at once.

**Cause.** The job was packed for the environment that the client last heard of. The refusal makes the client ask again, but the job is not packed again.

**What would fix it.** Pack it again and send it, if the answer has changed. The refusal arrives on the job's own thread, perhaps after `submit` has returned, and by then the parameters may have changed.

**Test.** `test_a_plain_job_runs_once_the_environment_has_gone` in `tests/system/test_environments.py` is the expected failure.
