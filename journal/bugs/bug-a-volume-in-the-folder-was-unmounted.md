# A folder's own volume was unmounted unnoticed

Leads of a developer (a model), left over from [a file error that was taken for absence](bug-a-file-error-was-taken-for-absence.md).

**How it showed.**

- With `intake/` or `segments/` on a volume of its own that was unmounted, a node acknowledged writes and loads into the folder underneath. They were hidden once the volume was back.
- An intake file that was missing at a start and then came back was not read until the next write, so its table stayed unreadable on a lone node.

**Cause.** Only the node's top folder was held open and compared with its path. A node with no chunks did not list `intake/`, since that listing had once changed the course of two seeded tests.

**Fix.** A folder that is a mount point when it is listed, as both are at each start, is held and compared like the top one. Every check of the files lists `intake/`; the seeded tests pass as they are.

That left [a start before the volume is mounted](bug-a-node-started-before-its-volume.md).

**Tests.** `test_nothing_is_written_where_a_volume_in_the_folder_was` and `test_an_intake_file_that_comes_back_is_read_without_a_write`. Both fail without the fix.

**Cost.** One listing every 10 s on an idle node, and two `stat` calls for each such volume wherever the top folder is checked. A plain `umount` of one now says that it is busy. Not timed.
