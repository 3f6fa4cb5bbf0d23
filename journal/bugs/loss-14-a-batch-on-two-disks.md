# A batch on two disks

Found in the project's own documents. This is the half of loss-14 that concerns intake chunks.

**How it showed.** Two nodes of five were down and a third had a full disk, so a batch was acknowledged on two copies. Both of those disks were then lost at once, and its table could not be read.

**What can be promised.** A write is acknowledged by a majority of its copies, so that one slow or dead node stops nothing. In this case only two disks in the cluster could take it, and
both were destroyed: no copy is left, and only refusing the write would have avoided that. Reads of its range fail with an error that names the holders. They never skip it.

**What was wrong.** `status` did not count such a batch, so an operator could not tell that a second disk was unsafe. A chunk that was stored in a smaller cluster never got a third holder.
Both are mended with [loss-5](loss-5-copies-that-were-counted-but-not-there.md). The third copy is made within a few seconds of a third disk being able to take it.

**Test.** `ABatchOnTwoDisksIsShortUntilItHasItsThird` in `tests/ingest/copies_test.cpp`.

**Waiting for three copies** while three nodes can store does not help in this case, where only two could. It would put the slowest of three disks into every write, to cover two disks that
are destroyed within the moment that the third copy takes. Refusing every write that cannot get three would let one dead node stop a cluster of three. Neither was built.

**Letting the full disk take the third copy** would have saved the tester's batch, which was tiny. But the room that it has left is [the commit log's](../disk-reserve.md), and plain writes would use it up.
