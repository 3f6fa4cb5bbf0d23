# hang-2103: a pair does not take a new machine in place of a dead seed

**Open. Found by** an independent tester (a model), who followed the runbook with a new address.

**How it shows.** The new node is turned away, also once the dead one has been drained. With that mended, the next power cut leaves both machines waiting for the drained seed. Nothing is lost.

**Cause.** A log of one voter needs [witnesses](../earlier-voters.md). It admits a node only while a seed or learner is up to see that, and after a reboot it waits for all its seeds. Neither rule excuses a seed that has left.

**Why that is not the fix.** Say that the voter's log shows a seed drained. The seed may have joined again later, and been the only one to see the cluster grow. If the voter's disk then goes back, it would excuse the one node that knows better.
What is left to try is to keep the seeds current outside the data folder, beside the credentials. It has not been built.

**Test.** `tests/system/test_replacing_a_seed.py` shows the first half, and is expected to fail.
