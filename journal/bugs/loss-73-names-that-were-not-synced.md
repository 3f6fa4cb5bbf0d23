# New folders and exports were not synced into their parents

Found by an independent tester (a model), by reading.

## How it showed

A name survives a power cut only once the folder that has it is synced. A trace of system calls showed these left unsynced:

| command | names |
|---|---|
| `init`, `up` | the folder of the credentials or the cluster, and any new ones above it. Losing it loses every node's data |
| `node`, `backup` | all new folders but the last |
| a node's first audit event | `audit/`, until the first sync of a file in it |
| `export` | the file, so the earlier one could come back |

## Fix

`posix::make_folder` makes every folder that matters, and `posix::replace_file` already wrote every such file. The client writes one file, through `_replace_durably`.
Inside a node's folder, `Folder` was right. Marks are in memory on purpose, and logs, scratch files and the reserve may be lost.

Syncing only the folders that a call made was the first idea. It misses `mkdir -p` just before the command, and an earlier attempt that was killed. So all folders above are synced, up to the top of the volume.
Those that the process may not both read and write are skipped: it cannot have made a name in the one kind, and cannot sync the other.

## Test

`tests/system/test_durable_names.py` runs each command under `strace`, and fails for any name that is left without a later sync of its folder, or is renamed into place before its own sync. It lists no names, so it covers new files too.
The simulated disk has no folders, so it could not show this. No power was cut.

## Cost

One `fsync` of a folder, usually clean, for each level of the path, at a start or a command. None on the path of a write.
