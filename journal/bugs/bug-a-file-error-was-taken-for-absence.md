# A file error was taken for absence

**Found by** an independent tester (a model), and by reading every place that lists, reads, creates or removes a file.

**How it showed.**

- After `chmod 600 intake`, a start saw no intake files, used their numbers again and removed them, on every node.
- With its volume unmounted, a node made its folder again for the audit record, and acknowledged writes into it. They were hidden once the volume was back.
- After a start on unreadable files, mending the cause brought back the log but no table, until a restart.

**Cause.** `Folder::list` passed over a file whose `stat` failed. `Folder` worked by path, in whatever folder had that path. What a start could not read was tried again only by the next start.

**Fix.**

- A listing fails unless an entry is really gone. A name is not absent while the node's folder, or the target of a link, is away.
- `Folder` and the audit record write and remove only while the path leads to the folder that was opened.
- An intake file is appended to or removed only by a process that made it or read all its headers. A chunk that fails its check keeps its file until it is replaced or past use, and is read again.
- Every 10 s a node tries the intake files, segments, parts of loads and manifest that its start could not read. Such a manifest's history is checked against the log first.
- A part of a load is removed as damaged only if it can be read and still does not open.
- An unreadable `cluster-id` is not replaced, and `up` does not remove the marks of a cluster whose folder it cannot inspect.

**Tried first.** A read to see whether a new intake file's name is taken, and a listing on idle nodes. Those operations on a sound disk changed the course of two seeded tests,
`ARollingRestartCopiesNothing` (one swap) and `BehindManyScansALookupHardlyWaitsAndThreeRoundsWaitOnce` (4% over its bound), which thus depend on their seeds. The check is now part of the append (`Disk::extend`).

**Looked at and left.** A running node gives up a part that failed its check only when it has a sound copy from a peer in hand. An unreadable `commit-log-voters` is written again from the log.

**Tests.** `tests/system/test_unreadable_files.py`.

**Cost.** Two to four more `stat` calls for each write or sync. A write to an intake file that was changed under the node fails, and is sent again. A file whose `stat` fails for good keeps its node from starting until it is removed. A part that comes back and is no longer needed may stay on disk until the next start.
