# A lagging replica expired records that retention had spared

Found by the developers (models), while running the simulator on more seeds. No release had it: it came with the fix of [loss-11](loss-11-retention-deletes-what-it-never-checked.md).

**How it showed.** One replica lacked five records that the other two had. They were written between a retention check and its expiry.

**Cause.** A feed that stops short of the log's end still gave the newest retention epoch. A node that was catching up merged by it, and forgot
the epochs of those records before it had heard of the expiry, which then took them for checked ones.

**Fix.** Such a feed gives no retention epoch. A node that is behind merges away old versions only once it has caught up.

**Test.** `AFeedThatStopsShortLetsNoMergeForgetWhatALaterExpiryNeeds` in `tests/cluster/state_test.cpp`.
