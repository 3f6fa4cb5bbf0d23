# Room to drop a table on a full disk

With three nodes on file systems of 60 MB, writes filled every disk. The log could then commit nothing, so `drop`, the
one command that frees space, failed too. A drop needs three writes before any space returns: the log's entry, a manifest
without the table, and, if the data is still in intake files, a flush of the other tables so that the log can be trimmed.

| option | by itself |
|---|---|
| data stops short of the disk's end | costs no space until the disk is nearly full, but another program can take the rest |
| a file that holds room, removed when the log cannot write | works against other programs, but the node's own writers take the freed room at once, and 128 MiB for each of 1,000 local nodes is too much |
| allocate the log's file ahead | the log is replaced whole after a failure or a snapshot, and the manifest gains nothing |

The first two are combined, in `io/real/reserve.h`; these were reasoned about, and only the combination was built. The margin is
large and free. The file is small: about 1 MiB more than the log, which is what replacing it takes. Flushes may use half of
the margin, and small ones nearly all, since one unsaved record of another table would otherwise pin all of the dropped table's chunks.
The manifest is now saved even if a flush has failed, as that is what frees dropped segments.

`tests/system/test_full_disks.py` fills the disks in both ways. The simulator's disk has no reserve: there a full disk refuses everything.
