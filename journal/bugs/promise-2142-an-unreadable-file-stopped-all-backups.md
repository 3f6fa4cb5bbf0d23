# promise-2142: One unreadable sector stopped every later backup

**Found by** an independent tester (a model).

**How it showed.** A read of an old page in a folder failed with EIO. Each later backup failed after a minute of retries. If it was the newest listing, `--full` failed too.

**Cause.** Only a wrong checksum or a missing file counted as damage. And `--full` read the earlier listings, only to drop their layers.

**Fix.** A file that the folder cannot give is damaged, whatever the error, since saving its records anew is always safe. A process that lacks descriptors or memory still only tries again. `--full` reads only the listing of its own unfinished run.

**Test.** `test_a_backup_does_without_files_that_cannot_be_read` in `test_backup_options.py`.
