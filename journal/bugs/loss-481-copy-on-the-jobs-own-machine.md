# loss-481: A job's copy stayed on its own machine

Found by a model, by reading. A job that was copied while no other machine was up kept both instances on one machine for good.

**Cause.** A backup node was chosen only when the job had none.

**Fix.** `JobBackups::choose_partner` keeps the partner only while no other node is further apart. Running jobs and unclaimed results are checked as they are tended. The old copy goes at the next comparison.

**Cost.** One more copy of each such job when a machine comes. If that has no room, an offer every 5 s.

**Test.** `test_taking_over.py`: `test_a_jobs_copy_leaves_its_machine_once_there_is_another`.
