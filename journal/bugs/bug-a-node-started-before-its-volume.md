# A node that started before its volume was mounted wrote underneath it

Shown by an independent tester (a model), from a lead left by [a volume that was unmounted](bug-a-volume-in-the-folder-was-unmounted.md). Release 0.2 had no check of volumes.

**How it showed.** With `intake/` or `segments/` on a volume of its own, a node that won the race with the mount served without that volume's files. What it then acknowledged was hidden by the mount, and if that hit every copy, whole tables could not be read.

**Cause.** Nothing on the node's own disk said that a volume belonged there.

**Fix.** A listing that finds a mount point leaves an empty file beside it. Where that file is and no volume, the listing fails, and so the node says why and waits.
Going on whenever the folder has files was rejected: those may be the old ones, from before the volume was mounted over them.

A second tester found that a mount in the middle of a listing passed with an empty list, so the check now comes first; that window has no test. Release 0.2 left no such file, so the first start after an upgrade
cannot know of a volume, and the changelog says to mount it first.

**Test.** `test_a_start_waits_for_a_volume_in_the_folder`, whose four cases fail without the fix.

**Cost.** An operator who gives up such a volume, or copies the node to one disk, must remove the file; the message names it. One `access` call for each listing, not timed.
