# promise-2240: after one `trust-disks`, an old disk without seeds was never stopped

**Found by** an independent tester (a model), by reading. It was not run without the fix.

**How it would show.** A node without seeds was once trusted, and imaged later. The cluster grew, and the image was put back. The node served a second history, and the nodes that reached it did not stop it. They did refuse to follow it.

**Cause.** `trust-disks` notes in the landmark that the log may lack what others have seen, so that they do not stop its leader. Nothing took the note off again, and every later image had it.

**Fix.** A node without seeds drops the note when it starts on a disk that it cannot vouch for.
Dropping it once the log serves was the first idea, but a node from the history that was given up may return at any time, and would stop a rightful leader. A node with seeds keeps it, as its witnesses guard against old disks.

**Test.** `AFounderWithoutSeedsIsStoppedThoughItsDiskWasOnceTrusted` in `tests/log/old_voters_test.cpp`.

**Cost.** After a reboot, such a node can be stopped by one that still runs on the history that was given up. The message names the node to stop.
