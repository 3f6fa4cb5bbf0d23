# hole-866: A half-written segment outlived a purge

`test_a_later_purge_does_not_hide_one_that_was_missed` failed once in three busy runs: the node with the stuck disk answered a count. The test was right. With the kill aimed at the flush, 5 of 12 runs showed it, each with erased records in `segments/ID.partial~`.

**Cause.** A flush writes to a temporary name, which no listing showed. Only the start removed such files, and it ignored a failure. It also follows no links, so with `segments/` on a linked volume one kill was enough to keep the file for good.

**Fix.** Listing a subfolder removes the temporary files that no thread is writing, and reports those that stay. A purge waits for them.

**Wrong guesses.** That the node passed the read on, or had rightly finished. A third, that it took slow nodes for unfinished ones, was another bug: hole-867.

**Left, by reading.** A temporary file of `commit-log-damaged` that the start fails to remove is not waited for. Those of the log and the manifest are overwritten by the purge.

**Tests.** The first two of `test_purge_damage.py`. The old test is unchanged.

**Cost.** Two more turns at a lock for each file that is replaced. Not timed.
