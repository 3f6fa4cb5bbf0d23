# hole-1024: A scan of a whole table leaves no audit event

Found by an independent tester (a model).

**How it showed.** A user with `read` fetched all 10,000 records of a table with `scan`, and the audit had no event of theirs. A job that returns the same records has one.

**Cause.** By design, scans are only counted in the metrics, which name no user or table.

**Fix.** Open, and none was tried.

**Test.** `test_a_scan_of_a_whole_table_is_audited` in `tests/system/test_open_issues.py` is an expected failure.
