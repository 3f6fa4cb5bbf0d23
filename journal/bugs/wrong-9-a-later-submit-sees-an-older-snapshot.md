# A later `submit` saw an older snapshot

Found by an independent tester (a model), with no fault.

**How it showed.** In 17 of 400 rounds a thread's later job had the older snapshot. A job submitted just before the program ended never ran.

**Cause.** `submit` only started a thread, which might send the job at any time, or never.

**Fix.** It returns once a node has taken the job and fixed its snapshot. Chaining the threads and waiting at exit was turned down: a later `get` or `run` would have to wait too, and a killed process runs no exit handler.

**Test.** `test_submitting.py`. **Cost.** `submit` takes a round trip, and waits, up to the job's timeout, while no node can take the job.
