# A delayed first attempt of a write was applied again

Found by an independent tester (a model), who held one connection back while 20,000 other writers wrote. The late copy undid a later write. In such a cluster a new client's first write also could not move on to another node.

**Cause.** Only retries said how old their batch was, and a new client could only say "epoch 0". For a first attempt the node took the present.

**Fix.** Every attempt names a snapshot from shortly before the first. A client that has heard of none for 5 s asks for one.
For an HTTP client that leaves it out, see [loss-16](loss-16-attempts-that-do-not-say-their-age.md).

**Tests.** The last two in `test_changes_once.py`. **Cost.** One more round trip for a write after a pause of 5 s.
