# Copies that were counted, but were not there

Found by independent testers (models).

**How it showed.** A load was acknowledged although its pages were on one disk or none, and its table could never be read
again. One lost disk was enough if the pages had been staged before the cluster grew. `status` and `can-stop` cleared the next
disk while intake chunks and staged pages were short of copies, so replacing disks by the book lost plain writes too.

**Causes.**
- A page was safe when it was staged, and nothing looked again at the commit, up to half an hour later.
- A chunk could change holders, but never gain one.
- Only replicas were counted. A replica's newest writes are in memory, and on disk only in intake chunks.
- A node that had just died counted for three more seconds.
- A staged part counted when it was in memory, even if the manifest that names it had failed to save, or it had rotted while the node was down.
- A holder's word on a chunk stood even after it had found that copy damaged. Its word "through an epoch" also covered parked chunks that were made later with older epochs.

**Fix.**
- `BulkLoader::secure` asks the holders before the commit, by the rule that plain writes have (`is_quorum`). It waits for the keeper to mend short
  parts, and abandons a load with a lost one. The log refuses the commit if one of those holders has restarted since.
- `RehomeChunks` with no `from` adds a holder. The keeper tracks confirmations by chunk, and forgets a holder's when that reports a loss.
- `CopyCounter` calls the roll first, and counts a range as short if any chunk or part within its keys is, or if the log is still mending. `can-stop`, and so `restart`, use the same facts.
  `drain` already waited for chunks and parts.

**Tests.** `tests/ingest/copies_test.cpp` and `tests/system/test_copies.py`. The simulator's nemesis used to wait for the trim epoch and for
all open loads before it took the next disk, which is why it never saw this. It now follows the operator's rule.

**Cost.** A commit takes one more round trip to the holders of its parts. `status` and `can-stop` send a message to each of up to 32 nodes,
and in a larger cluster wait for a round of heartbeats, about a second. With a silent node they take 1.5 s until it is a suspect.
On a busy machine, under writes, `status` went from 5 to 7 ms to 11 on five nodes, and from 42 to 775 ms on 36. Small writes and loads differed by less than they varied between runs.
After a new disk, the count stays above zero until staged pages are copied, at 13 MB/s by default.

**Not taken.** Counting only chunks older than a few heartbeats needs no wait, but hides exactly the newest writes. Counting all
unconfirmed ones is never zero under steady writes.
