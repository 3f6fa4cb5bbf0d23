# A start destroyed what it could not read

**Found by** an independent tester (a model).

**How it showed.** Nodes were started once as root and then as their user again, or on a thin volume whose last, unsynced block gave a read error. Each replaced its intact `commit-log` with an empty one, and every table was gone.
With `segments/` unreadable for one start, each removed the parts of an acknowledged load.

**Cause.** A file that could not be read counted as damaged, or as left over. That is harmless on one node of three, but these causes are shared.

**Fix.**

- A member reads its log as far as it can. If its mark shows that nothing synced is missing, it goes on.
- Otherwise it tries again twice a second, and says why. It gives the file up only if the log has a leader, if enough other voters have logs to elect one, or on `trust-disks`.
- A log that is given up or damaged is kept as `commit-log-damaged`.
- A segment file that may be a part of a load is not removed while a read of it fails. Each start tries it again.
- A manifest that could not be read was set aside only once, and the next was replaced. The node now waits for that one.

**Not taken.** Starting blank and taking the old file back later would have to merge the promises of two files, outside what the model checks.

**Tests.** `tests/system/test_unreadable_files.py`.

**Cost.** None on a sound disk. A file that can never be read stays until an operator removes it.
