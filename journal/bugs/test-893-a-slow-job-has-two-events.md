# test-893: Two tests took a job to end within a second

**Found** in a run of all system tests, six at a time on four cores. `test_users_and_the_record_survive_a_restart` got three events where it expected two. Six copies of its steps at once repeated that within 15 s.

**Cause.** The test was wrong. The third event was the job's own, in the state `running`: a job that runs for over a second is recorded then too, as docs/security.md says. The first guess, an event that the restart had doubled, was wrong.
`test_a_save_s_digest_follows_from_its_records_alone` made the same mistake.

**Fix.** Both use `less_running`, which leaves out one such event for each job, and only if it shows a second or more and the job's end is there too. Any other extra event fails as before. The product is unchanged.

**Test.** With their jobs slowed by a large `pow`, the old forms of both fail and the new ones pass. `test_an_event_that_is_longer_than_its_share_is_shortened` also expects one event, but passes with a slowed job, so it is unchanged.
