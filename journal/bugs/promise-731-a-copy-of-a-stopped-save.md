# promise-731: A copy of a save that had been stopped was made

Found by an independent tester (a model). A save's first attempt got `Cancelled`, `SnapshotExpired` or `Unavailable`, and a delayed copy of its request then made the save.

**Cause.** The job book took a first attempt for one that nothing else could make, and dropped its task without ending the attempt in the log. Also, a job that was refused unread counted as a change only if it had `Chunkwise-Began`, which is optional.

**Fix.** Every save that names its attempt ends as later attempts did: through the log, or as `OutcomeUnknown`. One that a purge ends gets `SnapshotExpired`, where later attempts got `Cancelled`.
Without that header the node skims the body, and is in doubt unless it has seen all of it and found no `save_as`.

**Tests.** `tests/system/test_stopped_saves.py`.

**Cost.** Stopping a save takes one entry of the log. A save whose node is cut off ends there as `OutcomeUnknown`. So does a plain job of over 128 KiB that names its attempt and finds its node unavailable before it is read; the Python client retries that, and reports `Unavailable` as before.
