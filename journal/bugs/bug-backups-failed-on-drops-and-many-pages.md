# A dropped table failed a backup, and a table of very many pages could not be restored

Found by independent testers (models), by reading.

**A drop.** A dropped table's records go at once, so a backup that had yet to save them failed. It now begins again at a newer snapshot, up to ten times. It saves small tables first, and from the second time new ones,
since those are the likeliest to go. Leaving the table out was not taken: records that were moved to another table just before the drop would be in neither.

**Many pages.** A restore was one load for each table, and a load has at most about 900,000 parts. It now commits every 2,000 pages to the draft, which nobody sees. The balancer merges no ranges of a draft,
as those that are still empty would otherwise be gone before their pages came. I restored 20,001 pages, not 900,000.

**Tests.** The last two of `test_backup_limits.py`. **Cost.** What a backup had saved before such a drop is copied again.
