# A range stayed down, though each holder had all its records

Found by the simulator, in seed 306, once another fix had changed its run. It was not tried on real nodes. No holder of a range could read its segments for a while, and each copied a part of the range from another node's leftover. When their own replicas could be read again, none was used.

**Cause.** A replica was put to use whole or not at all, and not if a newer one had any of its keys. Peers copy only what is in use, so nothing ever filled the rest of the range.

**Fix.** Such a replica is cut, and its parts fill the gaps. The other parts go as any replaced replica does.

**Test.** `LastCopy.AReplicaServesTheKeysThatANewerOneLacks`.

**Cost.** None known. Not timed.
