# A read error that passed lost replicas for good

**Found by** an independent tester (a model).

**How it showed.** Storage that three nodes shared failed its reads for 3 s, and one client scanned. Each node gave up its copy, and the table could never be read again, though no byte had changed.
Renaming a running cluster's folder for 12 s did the same, through the check that was added for loss-7.

**Cause.** Damage was final. The manifest then kept a damaged replica's files but not what they were, a part of a load that failed its check was removed, and so could be an intake file that had been missing.

**Fix.**

- A damaged replica stays in the manifest, as far as it had been flushed, until it is replaced. Its files are listed as strays too, so a start does not count it as a copy.
- Every 10 s and at each start the node checks such files. If they pass, it makes a new replica of them, which catches up as after a restart.
- A part that fails its check is kept and checked in the same way, until a peer has supplied it or the log no longer needs it.
- An intake file that was missing is not removed, and is read again when it is back.

**Not taken.** Telling read errors from wrong checksums, and waiting out the first, would leave a real bad sector unrepaired.

**Tests.** The last two in `tests/system/test_unreadable_files.py`.

**Cost.** A range that is really damaged on all its nodes is read up to the damage every 10 s.
