# Backups that read less, at a tag, and with a key

A backup with nothing changed added no bytes, and downloaded all 36.7 MB of the one before. It did so on purpose: a backup that builds on a damaged page cannot be restored, and nothing else would say so.

| option | |
|---|---|
| never check, and offer a `verify` command | the default would be unsafe |
| check a share of the files each time | most backups would build on damage that had been there for days, in any kind of place |
| **believe a store that answers for its bytes** | S3 checks what it keeps, and lists each file's ETag. Chosen, for a week at most, since not every server that speaks S3 is Amazon's |

A folder says nothing of a bad sector, so its files are still all read. Each table's description keeps one digest of its files' names and ETags, with the time at which they were last read or written. While that holds, pages are not downloaded.
If the log also gives the table the same last change, and its columns are the same, it is not scanned either. So an idle cluster's backup reads the catalog and one listing.

**A backup at a tag has a higher number than newer data.** `restore` would have taken it for the newest, and `--keep 1` would have removed the real newest for it. So the catalog names its tag, and both pass it over.
The log does not keep where streams were at a tag, so it has no offsets.

**Encryption** wraps the store, so that pages, digests and listings needed no change. OpenSSL was linked already; libsodium would have been one call in place of five, but another package on every machine.
Each file's key comes from a salt and its name, so nonces need no care and files cannot be swapped. The catalog stays plain, because nodes read it to see whether they share a folder. It has format 3, or 0.5 would take the files for damaged ones and add plain ones.
A node of 0.5 would ignore the key, so the command refuses such a cluster. The key cannot be changed within a place.

**The trust in ETags was wrong, and is gone** ([loss-1924](bugs/loss-1924-a-backup-built-on-a-rotten-page.md)). A server lists the ETag that it stored at the put, whatever has become of the bytes. So the chosen row had the very fault for which the second was turned down.
