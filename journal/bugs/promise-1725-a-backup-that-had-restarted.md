# promise-1725: A job named a backup node that had restarted

**Found by** one failure of `test_a_detached_job_and_its_result_outlive_a_restart_of_every_node`, which waits for a job's `backup` before it kills the next node. The result was lost.

**Cause.** A node learns from the log that its partner has restarted. One that was a moment behind, as after an election, still named the partner, which by then was serving with no copy. That cause is from the nodes' logs and from reading; the new test shows the same loss.

**Fix.** A node catches up with the log before it names a backup, and names none if that takes over half a second.

**Test.** `test_a_node_that_is_behind_names_no_backup_that_has_restarted`, which failed in three of five runs without the fix.
