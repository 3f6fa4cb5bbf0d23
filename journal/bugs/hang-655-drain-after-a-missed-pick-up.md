# hang-655: A drain waited for a result that was picked up while its node was stopped

Found by a test that failed once on a busy machine. The same steps then failed in 3 of 84 runs, 14 at a time. The drained node left when the result was picked up from it again.

**Cause.** A node that missed a pick-up heard of it only by exchanging a copy with a node that knew. After its restart it could choose a backup node that had never had the result, as its old one was draining. Since the fix of promise-480 the lowest node chooses in the opposite order, so one draining node was enough for that.

**Fix.** A node that gives a result a new backup node already tells the nodes near the job. That news now says whether the result is unclaimed, and a node that knows better announces the pick-up again. Neither message is repeated if it is lost.

**Test.** `test_trouble_reports.py`: `test_a_node_hears_of_a_pick_up_that_its_new_backup_node_missed_too`.

**Cost.** None expected, and none measured. The news has one more field, in protocol 5.
