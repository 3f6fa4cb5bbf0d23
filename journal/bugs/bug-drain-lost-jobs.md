# Draining a node lost its jobs

Found by an independent tester (a model).

**How it showed.** A drained node was removed while it still drove jobs. Their results could not be picked up, a running one could be neither listed nor
cancelled, and the removed node still accepted jobs that could never be fetched.

**Cause.** The balancer looked only at ranges, chunks and votes, and a job is found through its node's entry in the layout.

**Fix.** A draining node refuses new jobs once it has no range, and says in its heartbeat when it has no job and no result that waits. Only then is it removed, unless it is lost.

**Test.** `test_a_drained_node_stays_for_its_jobs_and_results` in `tests/system/test_trouble_reports.py`.

**Cost.** A result that nobody picks up holds a drain for `forget_after`. A draining node that has only just died is removed after `replace_after`.
