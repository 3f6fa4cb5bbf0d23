# Repairs queued behind merges

**Found by** an independent tester (a model), by reading. The fix for hang-8 had caused it.

A replica's recent writes are encoded before it is copied, and that waited its turn for the memory of merges, even with nothing to encode. The copier allows 2 s, so under long merges every attempt failed.
Now only an encoding of over a 32nd of the node's memory waits. It goes on after the attempt is given up, and leaves little for the next.

**Test.** `ReplicaTest.ASmallSealDoesNotWaitForLongMerges`. **Cost.** Each of the few threads that encode may use that 32nd beside the merges.
