# loss-620: A finished backup could be lost on an S3 server that ignores `If-Match`

**Found by** a model, reading the limits in `docs/backup.md`, which asked users not to run two commands at once there.

**How it showed.** A backup was paused while it put the catalog. Two more backups finished. When the old put landed, the catalog no longer had them,
and the next removal would have deleted their files. A server that ignores only `If-None-Match` did the same, and a late put of a lone command is enough.

**Cause.** All safety rested on a conditional put, and nothing checked that the server obeys the condition.

**Fix.** A writer tries two puts that must fail. If either does not, it claims a turn and puts each catalog into a file of that turn first, as in Disk Paxos (`cli/backup/turns.h`).
Readers take the newer of that file and `catalog.json`. This needs only that a listing shows every finished put.

**Options not taken.** Refusing such servers would stop lone backups that work. Reading the catalog back after a wait does not survive a pause.
A new file for every change would leave one for each heartbeat where there is no right to delete.

**Test.** `tests/system/test_backup_turns.py`, against the stand-in. No real server with this fault was tried.

**Cost.** Three empty puts for each command, and a listing for each reading of the catalog. On such a server, each change of the catalog takes a put, a get and two listings more. It was not timed.
Release 0.4 ignores the new files, so it still reads the place, but is not safe beside another writer there.
