# Leads on restores, streams and Parquet folders

All came from an independent tester (a model). Two were bugs: [loss-900](loss-900-a-restore-resumed-by-another-release.md) and [hole-901](hole-901-a-stale-stream-reader-stored-purged-records.md). These were not.

- **Two runs of one `restore` command divide the pages differently.** By reading, the division depends only on the backup and on constants. The cluster's size and memory play no part.
- **Parquet folders without `p=` load without that column, and with no note.** pyarrow's directory partitioning names a folder by its value alone, so nothing tells it from any other folder, or gives the column's name.
  The docs promise columns for folders such as `year=2026`. pandas, polars and pyarrow read the same files without the column too.
- **A float32 partition 123456792 loads as 123456790.0.** The writer rounded it: the folder is `p=123456790`, and the files do not have the value. The load keeps that number exactly, as polars does; pandas gives the same digits as text.
