# hang-510: Owners that were busy for a second ended a job

The lead is from [runs on 64 machines](../sixty-four-machines.md), where jobs started again with no fault.

**How it showed.** On 24 simulated nodes, one owner pauses each time that it has been given a job's rows. With 0.5 s the job takes one attempt. With 0.8 s or more it ends with `Unavailable` after ten, and 21 s.
A first try, which paused all 15 other nodes of 16 at once, did not show it.

**Cause.** A job waits for a silent owner only as long as its present attempt has run. Each attempt is as young as the last, so a stall that the job itself causes is never waited out.

**Fix.** The job's inventory carries its count of losses. From the second, it waits three times `silence_limit` for each, even for a suspect. Test: `tests/jobs/busy_owners_test.cpp`, with stalls of up to 8 s.

**Cost.** A job's third loss of a node since its last checkpoint takes 2.4 s to notice, and each further one 1.2 s more.

**Not shown.** The stall is put in by the test. What stalled the real machines is still unknown, and the first two losses still start a job again. Real nodes on few cores were [tried before](hang-14-scans-of-small-ranges.md), and not again.
