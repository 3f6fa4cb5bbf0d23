# promise-1781: The first job after an environment's removal is refused

Found by an independent tester (a model). It is what the fix of [promise-1780](promise-1780-a-client-never-learnt-of-an-environment.md) left.

**How it shows.** The nodes restart without the client's environment. Its next job uses only the standard library, and gets "the job needs Python 3.13.16, and the cluster has no such environment". The same job then runs in the built-in 3.11, as a new client's does at once.

**Cause.** The job was packed for the environment that the client last heard of. The refusal makes the client ask again, but the job is not packed again.

**Fix.** `run`, `save` and `explain` pack the job again if the environment has gone. For `submit` the refusal would come after it has returned, when the parameters may have changed, so it asks first. That is one more request, only on a cluster that has the client's environment.

**Test.** `test_a_plain_job_runs_once_the_environment_has_gone` in `tests/system/test_environments.py`.
