# loss-1924: A backup built on a rotten page, and `--keep` removed the last whole one

**Found by** an independent tester (a model). New in 0.6.

**How it showed.** One bit of a page changed in the bucket. The next backups succeeded with no warning, `backups remove --keep 2` removed the last one that could be restored, and `restore` failed for every table. SeaweedFS showed it as the stand-in did.

**Cause.** A backup left a table's files unread for a week if their ETags were unchanged, but a server lists the ETag of the put. The one test damaged a page in a way that changed it. And `--keep` counted backups without asking whether they were whole.

**Fix.** Every backup reads every file that it builds on, in any kind of place. The trust is gone, and did not become an option: with nightly backups and `--keep 7`, its week is the whole history.

That alone leaves a page that rots after the last backup, and the backups that 0.6 has made. So `--keep` checks too:

| way | |
|---|---|
| note in the catalog which backups read their files | says nothing of what has happened since, and 0.6 drops what it does not know |
| read all of a kept backup | sound, but the whole table passes through the command each night |
| **read those files of each table's newest backup that a removed one does without** | chosen. A damaged file that they all share spoils the removed ones too, so the removal loses nothing |

If one is damaged, nothing is removed. The next backup does without that file.

**Cost.** A backup to S3 downloads what it builds on, and scans idle tables, as 0.5 did and as one to a folder always has: 36.7 MB in place of two small files in [the first measurement](../backups-that-read-less.md).
`--keep` downloads the increments since the oldest backup that goes, which after `--full` is the whole backup.

**Tests.** In `test_backup_options.py`: `test_a_backup_builds_on_no_page_that_has_rotted_behind_its_etag`, `test_the_last_whole_backup_is_not_removed_for_a_damaged_one` and `test_a_removal_reads_no_page_that_the_removed_backups_need_too`.
They replace `test_a_backup_downloads_only_what_may_have_changed`, which demanded the bug.
