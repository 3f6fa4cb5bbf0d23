# A client was told of a loss that never was

**How it showed.** In a cluster of two, a client read an old snapshot while the learner was paused and another's change was waiting. The voter then lost its disk, and `trust-disks` went on
from the learner with all that had been acknowledged or read. That client got "has lost history" from then on.

**Cause.** A read waited for the learner to have its *snapshot*, but its `Chunkwise-Seen` named the log's *end*. A write's reply did the same: it waited for its own epoch, and named the newest that its node had seen.

| option | |
|---|---|
| wait until the learner has the end | old snapshots could not be read while it is down, which they can today |
| send no stamp then | the client would not notice a real loss of what it read |
| make a stamp for the old epoch | a node does not keep old hashes |
| **send the newest stamp that is known to be in two logs** | chosen, in `Snapshots::stamp_for_client`, for reads and writes alike |

If that stamp is before the client's own epoch, the node first waits for the learner, for 0.5 s at most. After that it sends the older stamp: the reply stands, and only a loss of both disks could go unnoticed for that epoch.

**Cost.** None with several voters. With one, a write that a later commit has overtaken waits for the learner to sync that too. It was not timed.

**Test.** `test_a_client_of_two_nodes_is_shown_no_epoch_that_only_the_voter_has`. It covers the read; the write's race has no test of its own.
