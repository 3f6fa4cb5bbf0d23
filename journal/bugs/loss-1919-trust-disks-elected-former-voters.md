# loss-1919: `trust-disks` elected former voters

**Found by** an independent tester (a model), who ran the runbook on a cluster whose seeds had once lost their votes.

**How it showed.** After a power cut in which two of five voters lost their disks, `status` listed two former voters as the log's members, and named no missing node. `trust-disks` had them elect one of themselves, and every table made since they left was gone.
With one former voter among the seeds, the command succeeded and the log still waited. And `status` called a former voter "recovering" for good.

**Cause.** Three things.

- A voter that was removed kept the log in which it votes, since no leader speaks to it again.
- After a restart the survey asked only the seeds, and took whoever had a seat in any log for a member.
- Trusting a node made it forget its landmark, which was all that kept a former voter from standing.

Every test of the command used a new cluster, where the seeds are the voters.

**Fix.** See [trusting only the newest log](../trusting-only-the-newest-log.md). The survey follows every name that it hears, and the newest log says who the members are. The command refuses while one that may have more is silent, tells the members which log to wait for, and returns once the log serves. A former voter replaces its log.

**Tests.** `tests/log/trust_test.cpp`, and `test_runbooks.py` on real processes.

**Cost.** `trust-disks` with a silent member now needs `--gone`. Each removal of a voter costs one snapshot, sent to it.
