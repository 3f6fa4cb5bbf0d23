# hole-695: Backups after a purge kept the erased records

**Found by** an independent reviewer (a model), in the documents.

**How it showed.** A record was deleted and purged, and every earlier backup was removed. Its page stayed in the place.

**Cause.** Later backups built on that page, with a layer that deletes the key.

**Fix.** A table's description in a backup has the epoch of its last purge. A backup builds on no layer of a table that has been purged since.
A delete alone still leaves the record in shared files, as it does in the nodes' own: otherwise each backup of a table with deletes would be a full one.

**Test.** `test_backups_after_purges.py`.

**Cost.** The first backup after each purge saves that table whole. So does the first after an upgrade from 0.4, of a table that was ever purged.
