# promise-922: A submitted job has no copy while its backup node is paused (open)

**Found by** an independent tester (a model), in the last record check of 0.5.

**How it shows.** A job was submitted while its backup node was paused, and its own node was killed 0.2 s after the reply. The client then got "you have no job", in 2 of 11 tries. None of 8 did without the pause, and none of 4 with the kill 4 s later.
Release 0.4 also replies without a copy, but lost none in 4 tries. No table loses data.

**Cause.** `JobBackups::copy_now` waits 1 s for the copy, and the reply then goes out without one.

**Not fixed.** The reply could wait until the paused node is suspected and another has the copy. That was not tried.

**Test.** `test_a_submitted_job_has_a_copy_though_its_backup_node_is_paused`.
