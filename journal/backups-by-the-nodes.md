# Backups by the nodes, which add only what changed

**Problem.** Every record of a backup or restore passed through one command, at rates that make 25 and 42 hours of 50 TB. Every backup was whole, a kill lost all of it, and with 600 tables of which four were dropped each second it never ended.

## Finding what changed

The usual key is (account, time), so a day's 1% lands in every block of every range. These were weighed on paper; only the last was built.

| way | why not |
|---|---|
| Reuse unchanged segments or pages, or cut pages by their content | nearly none is unchanged, and compaction rewrites the rest |
| Records with an epoch above the last backup's | merges set settled epochs to 0 and drop deletes, two minutes after the fact |
| The same, with the last backup's snapshot held | the retention epoch is cluster-wide, so all tables would keep a day of old versions, and for good once backups stop |
| Compare with the old pages | exact, but downloads the whole backup each time |
| A hash of each record, without keys | 64 bits against a million candidates for each of 10^10 new records lose one in every 2,000 backups; 128 bits cost as much as the keys |
| **Keys and a 64-bit digest** | a record is compared only with its own key's, in one merge in key order |

Its price is a scan of all records, and 8 bytes and a key for each. What it buys is that **any set of layers is a valid base**: the new layer is the difference between them and the table.
So several features are one mechanism. A killed backup's layers are the next one's base, with no snapshot to hold. A damaged, outdated or small layer is just left out. Splits, merges and even another cluster make no difference.
My first design had parts with fixed intervals and a chain of runs in each; a table whose keys only rise would have left all its growth to one node.

A restore merges nothing: a load already lets a later page win, and can stage deletes.

## Who coordinates

The command does, and no node keeps any state for it. A job in the commit log would outlive the command, but would put S3 keys on the log's disks, and needs its own hand-over. The node that is asked passes each range to a holder,
which refuses when it has two, so the load spreads with no queue. A holder reads its own replica, and reads through the cluster if the range has moved meanwhile.

A folder counts as shared only if the node finds this run's random name in its catalog. The mere path proves nothing: each machine may have its own `/backups`.

## Removal

Lock files and grace periods both let a paused command delete what a newer backup uses, or finish a backup whose files are gone. The catalog is changed by compare-and-swap alone, and `cli/backup/repository.h` has the argument. Files have random names, not
their contents' hash, so a name that was garbage once stays garbage.

## Dropped tables

Leaving one out [can lose records](bugs/bug-backups-failed-on-drops-and-many-pages.md). Keeping it hidden until the backup ends needs a third state of tables in every write path. Instead the backup takes a newer snapshot, and the log says which saved tables have not changed.
Each round is then shorter than the last. It still fails if the tables that are written to all the time take longer to read than the gap between drops of unsaved ones.

## Going on with a restore

The draft's and the loads' numbers follow from the backup. That let two runs meet in one draft, which needed two guards: each commit is fenced by the one before, and publishing names a table of the draft, which might have been discarded and begun anew.

## Pace

I expected the lowest priority to be enough. `bench/backups.py` ran 40 jobs at once on three one-core nodes, in spells of 10 s without and with a backup. The machine was very busy, and the two runs were a quarter of an hour apart.

| | p99 alone, ms | beside a backup | jobs a second |
|---|---|---|---|
| threads at niceness 19 | 1,133, 1,309, 1,212 | 1,526, 1,489, 2,240 | 6% to 24% fewer |
| and a rest of ten times the processor time, while the node has jobs | 834, 803, 718, 655 | 805, 636, 845, 685 | from 10% more to 8% fewer |

With priority alone the nodes' processor time for each job rose by half, so the backup was getting much of a core; I did not find out how.
A table that grew by 0.94% added 1.09% of its first backup's bytes, for a third of the processor time.

Linking libcurl brings about 25 shared libraries, which took a start of the program from 17 to 26 ms of processor time. Small jobs of 60 users in turn took 5.9 to 6.6 ms each, and 5.6 to 6.5 with empty libraries in their place.

## What Debian 12's libcurl gets wrong

A local server recomputed signatures by Amazon's rules. Version 7.88.1 sends no `x-amz-content-sha256`, does not sort the query or encode the path (`a=b` failed), and signs a header that it was told to remove (`Expect:`). It signs all other headers rightly.
The tests' stand-in keeps that check, since a real server may be lenient.

**Tests.** `tests/system/test_backups.py`.

## The rules as of 0.6

A backup holds exactly one snapshot of all tables, or of those named with `--table`: every write acknowledged before the command began.
The cluster keeps that snapshot while the command runs, and so keeps the old versions of records that are overwritten meanwhile.
A place has a finished backup once it has `backup.json`; every file is synced.

Each backup reads all records, and compares them with the keys and 64-bit digests that earlier ones stored. It adds a **layer** with the new and changed records and the deleted keys.
A layer that is over half outdated is saved anew, and so are a range's small layers once it has 12 to 23. `--full` builds on no earlier backup.
Deleted records stay in shared files until then, or until a purge: the next backup saves a purged table whole, even if it has been made anew.
A backup to a folder reads every old file that it builds on, and checks its checksum. In S3 it does so once a week, or if a file's ETag has changed. In between it downloads only the digests of the tables that have changed, and reads nothing of the others.

With `--tag NAME` it holds that tag's snapshot of the tables that the tag still keeps, with today's columns and users, and without the offsets of streams.
Such a backup is restored only by its number, unless the place has no other, and `--keep` neither counts nor removes it.

| case | what happens |
|---|---|
| a node is lost | another holder saves its ranges |
| the command is killed, or fails | run it again. It takes a new snapshot, and builds on what the first had saved; with `--full`, only on layers whose records are all unchanged. In S3, from another machine, after a reboot or on a mount without locks, it first waits 8 s for a sign of life |
| another backup or a removal is at work there | it is refused. One that was silent for those 8 s fails when it wakes, and harms nothing |
| a table is dropped before it is saved, or the snapshot expires | it goes on at a newer snapshot, and reads only the tables that are unsaved or have changed. If that gets it no further ten times in a row, it fails with `Unavailable` |
| an earlier backup's file is missing, has another size or is archived (in the class `GLACIER` or `DEEP_ARCHIVE`, or an archive tier of Intelligent-Tiering), or is damaged | a warning says so, and those records are saved anew |
| a range is lost | it fails, with the table and keys |

It takes the newest backup, or the one named with `--backup NUMBER`. The new cluster may have any number of nodes, and no older release than the command's. The restore cuts the tables as they were
cut (at up to 50,000 keys) and bulk-loads each. Then they all appear at once, with their records and the users.

| case | what happens |
|---|---|
| a table of that name exists, or is made meanwhile | nothing is restored |
| a page is missing or fails its checksum | the error names the file, and nothing is restored |
| the command is killed, or fails with `Unavailable` | no table is restored; run it again. Within `load_timeout`, the same user's same command, of the same release, goes on where it stopped. What it had loaded takes room until then |
| the same restore runs twice at once | at most one succeeds |
| a table had a retention rule | it is left off, since it would delete an old backup's records at once. The command says so |
| a table had a stream | the command prints the options to add it again with. Their offsets are exactly the snapshot's. Backups of 0.5 and earlier lack its `--ignore` and `--rejects`, and it says so |
| users | they return with their rights, the groups that administrators gave them, and no tokens, unless `--table` is given. `token add` makes new ones. One who exists is left alone, but gets those rights if they have no token |
| a user made a table | it counts for the user of that name, if there is one. Backups of 0.4 and earlier do not say who made a table, so there it counts for the user who has `admin` on it, if any. If several have, the restore stops. `--owner TABLE=USER` chooses for any table, and `--owner TABLE=` chooses nobody |

Snapshot numbers start afresh, with no tags, and a client of the old cluster must connect anew.

A node works on two ranges or pages at a time, on threads that give way to jobs, and at no more than `backup_bytes_per_second`. While it runs jobs, it takes at most about a tenth of each core.

| variable | meaning |
|---|---|
| `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY`, `AWS_SESSION_TOKEN` | the keys. Profiles and machine roles are not looked up. If the keys expire on the way, run the command again with new ones |
| `AWS_REGION`, or `AWS_DEFAULT_REGION` | the bucket's region; `us-east-1` unless given |
| `AWS_ENDPOINT_URL_S3`, or `AWS_ENDPOINT_URL` | a server other than Amazon's, or a region outside `amazonaws.com`, as in China. The bucket then goes in the URL's path |
| `AWS_CA_BUNDLE` | a PEM file with that server's authority |
