# A late attempt that did not say its age was applied again

What was left of [an earlier bug](bug-a-late-first-write-applied-twice.md), which an independent tester (a model) found.

**Cause.** For a write with `writer` and no `first_tried_after`, the node took the present. So a copy that arrived after its writer was forgotten counted as new. A change with `Chunkwise-Attempt` and no `Chunkwise-Began` was the same.

**Fix.** Such an attempt may be of any age. It is accepted while the log has forgotten nothing, or if it knows the writer and the sequence is above one that it remembers. Otherwise it does nothing, and its error says what to add.
Requests with no id are unchanged, as they have no copies.

**Not taken.** The request is the same, byte for byte, as a new writer's first, so only a memory of every writer could accept the one and refuse the other. A sketch of 2^18 cells would, by the usual formula, refuse one new writer in a hundred
after 20,000 more, and most after 200,000: it only puts the same error off.

**Tests.** The first of `test_late_changes.py`; `State.AChangeIsMadeOnceOrSaidToBeForgotten`.

**Cost.** After 20,000 writers or changes in a cluster's life, a client that sends ids must say their age. The clients of release 0.2 do so only in retries of writes.
