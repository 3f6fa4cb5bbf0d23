# Backups that exited 0 and could not be restored

**Found by** independent testers (models): one with repeated text, and another with large records, long cuts and many rights.

**How it showed.** `backup` exited 0. `restore` then refused one of its requests as over a limit, and dropped every table that it had made.

| what the backup held | the limit that it passed |
|---|---|
| 200,000 records with 20 texts of 700 characters | 128 MiB for a batch, which counts repeated text each time; a page counted it once |
| 20 MiB of records, and then one of 120 MiB | the same, and 160 MiB for a request |
| the largest record, and a column added later | the same, by the new column's None |
| over 100,000 ranges, or 3,300 with keys of 4,000 bytes | the cuts of one request |
| 300 users with rights on 1,500 tables | 16 MiB of JSON |

**Cause.** The backup's pieces were sized by what was convenient to send, and the restore sent each back as one request.

**Fix.** One rule (`PageRoom`) says what a page may hold, counting as a load does. The export ends a page by it, and `restore` splits any page that
breaks it, so backups that exist are restored too. Cuts are thinned to what a request takes, and users go in several requests. A lone record's Nones no
longer count towards its size. A read's page grows by single records among much text, where 64 huge ones could follow 63 small ones into one message.
Two backups could also both find a folder empty and overwrite each other's pages; the folder is now locked.

**Tests.** `tests/system/test_backup_limits.py`, with a backup of repeated text that release 0.2 wrote. The split of users has no test in CI, as it needs
450,000 rights; the tester's script passes.

**Not chosen.** Splitting in the node, within one `import`: a page of 5 KB can stand for any number of gigabytes, so the request could outlast every
timeout, and an old page may be larger than a request.

**Cost.** `restore` decompresses each page once more, on its eight threads. A backup of repeated text has more pages, each with its own copy of the text.
