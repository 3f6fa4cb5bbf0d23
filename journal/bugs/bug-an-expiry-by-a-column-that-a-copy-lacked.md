# A copy could be compacted with an expiry by a column that it lacked

**Found by** reading the code. It was shown in the store alone, not on a cluster.

**Cause.** A replica that is copied from a peer gets the table's newest columns when it is put to use, but may be compacted before that. With a retention by an added column, the merge read past its columns.

**Fix.** Such an expiry is left out of the merge. The replica has no value in that column, so nothing of it expires.

**Test.** `ReplicaTest.AnExpiryByAColumnThatItLacksDeletesNothing`.
