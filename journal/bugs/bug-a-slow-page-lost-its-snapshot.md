# A page that crept out lost its snapshot

**Found by** an independent tester (a model), by reading.

A backup's snapshot was kept for `snapshot_retention` from when a page was asked for, and a scan's for a quarter of that. On a link that took longer over one page, the next got `SnapshotExpired`.
Both are now kept while the page is sent, and for `snapshot_retention` after.

**Test.** `test_a_page_that_creeps_out_keeps_its_snapshot`. **Cost.** Old versions stay 90 s longer after a scan of several pages, and for as long as a client creeps.
