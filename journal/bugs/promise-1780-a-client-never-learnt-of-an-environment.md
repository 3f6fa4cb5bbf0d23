# promise-1780: A client that only ran jobs never learnt that the environments had changed

**Found by** an independent tester (a model).

**How it showed.** The operator installed what a refusal asked for, and the notebook was still refused until it connected again. After an environment was removed, even its plain jobs stayed refused.

**Cause.** The client learns the cluster's Pythons from the head of a whole reply. A job's reply comes in parts, and the refusal for a missing package is made in the client without any request.

**Fix.** A refusal makes the client ask. If it has then found its Python, it packs the job again.

**Test.** `test_a_client_that_only_runs_jobs_learns_of_a_new_environment` in `tests/system/test_environments.py`. The removal was checked with the tester's script alone.

**Cost.** One small request for each refusal. The first job after an environment's removal is still refused, as it was packed for that environment; the next is not.
A prefix that has no Python or no runner is only logged, and the client's refusal does not name it.
