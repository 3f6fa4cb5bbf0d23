# The seconds before a range counts as down

Found in the project's own documents. For about 3 s after two of a range's three nodes fall silent, writes to it are acknowledged and its last copy answers reads. This was left as it is.

**Writes.** An acknowledgement never rests on the range's holders. It needs two synced copies of the intake chunk, on nodes that did answer, and a majority of the log. The chunk is kept, or parked, until the range's replicas have synced it.
So such a write has a reachable majority of its own copies, like any other. Writes are refused later only so that they do not pile up.

**Reads.** The log's majority gives the snapshot, and a replica answers only once it is complete through that snapshot. So the answer is the one that the other two would give. It is never partial or stale.

**No window can be closed.** Nodes may fall silent between their last word and the reply. Asking a majority of each range's holders during every request would shrink the window to a round trip, and change no answer and no write's safety.
